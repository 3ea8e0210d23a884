package org.tallynet.voter;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/**
 * Makes a JDK try each address of a name; by itself it tries only the first. Android tries all, and
 * never calls {@link #createSocket()}.
 */
final class AddressSelector extends SSLSocketFactory {
    /** The TCP connection to one address has failed. The next one goes to another address. */
    private static final class AddressException extends IOException {
        private static final long serialVersionUID = 1;
        final int addressCount;

        AddressException(IOException cause, int addressCount) {
            super(cause.toString(), cause);
            this.addressCount = addressCount;
        }
    }

    private final SSLSocketFactory delegate;
    private final Map<String, Integer> failureCountsByHost = new ConcurrentHashMap<>();
    // Of the names with several addresses: the index of the one that has accepted a connection.
    private final Map<String, Integer> connectedIndicesByHost = new ConcurrentHashMap<>();

    AddressSelector(SSLSocketFactory delegate) {
        this.delegate = delegate;
    }

    /**
     * Returns a factory that connects to the next address of {@code host}, which several servers
     * can share. It is a new one, so that the platform reuses no connection to the last address.
     */
    AddressSelector leaveAddress(String host) {
        Integer index = connectedIndicesByHost.get(host);
        if (index == null) {
            return this;
        }
        AddressSelector selector = new AddressSelector(delegate);
        selector.failureCountsByHost.putAll(failureCountsByHost);
        selector.failureCountsByHost.put(host, index + 1);
        return selector;
    }

    /** {@code connection} has an instance of this class as its socket factory. */
    static void connectToAnyAddress(HttpsURLConnection connection) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                connection.connect();
                return;
            } catch (AddressException error) {
                if (attemptCount >= error.addressCount) {
                    throw error;
                }
            }
        }
    }

    /** The JDK connects this socket, and then has TLS layered on it. */
    @Override
    public Socket createSocket() {
        return new Socket() {
            @Override
            public void connect(SocketAddress endpoint, int timeoutMillis) throws IOException {
                String host = ((InetSocketAddress) endpoint).getHostString();
                int port = ((InetSocketAddress) endpoint).getPort();
                InetAddress[] addresses = InetAddress.getAllByName(host);
                int index = failureCountsByHost.getOrDefault(host, 0) % addresses.length;
                try {
                    super.connect(new InetSocketAddress(addresses[index], port), timeoutMillis);
                } catch (IOException error) {
                    close();
                    failureCountsByHost.put(host, index + 1);
                    throw new AddressException(error, addresses.length);
                }
                if (addresses.length > 1) {
                    connectedIndicesByHost.put(host, index);
                }
            }
        };
    }

    @Override
    public Socket createSocket(Socket socket, String host, int port, boolean closesSocket)
            throws IOException {
        return delegate.createSocket(socket, host, port, closesSocket);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return delegate.createSocket(host, port);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress source, int sourcePort)
            throws IOException {
        return delegate.createSocket(host, port, source, sourcePort);
    }

    @Override
    public Socket createSocket(InetAddress address, int port) throws IOException {
        return delegate.createSocket(address, port);
    }

    @Override
    public Socket createSocket(InetAddress address, int port, InetAddress source, int sourcePort)
            throws IOException {
        return delegate.createSocket(address, port, source, sourcePort);
    }

    @Override
    public String[] getDefaultCipherSuites() {
        return delegate.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
        return delegate.getSupportedCipherSuites();
    }
}
