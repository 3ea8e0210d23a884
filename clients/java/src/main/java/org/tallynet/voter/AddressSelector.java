package org.tallynet.voter;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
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

    final SSLSocketFactory delegate;
    private final Map<String, Integer> addressIndicesByHost; // of the next connection

    AddressSelector(SSLSocketFactory delegate, Map<String, Integer> addressIndicesByHost) {
        this.delegate = delegate;
        this.addressIndicesByHost = addressIndicesByHost;
    }

    /** Returns the index of a random address of the preferred family, which the JDK lists first. */
    private static int selectFirstIndex(InetAddress[] addresses) {
        long count = Arrays.stream(addresses).filter(addresses[0].getClass()::isInstance).count();
        return new SecureRandom().nextInt((int) count);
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
                int index =
                        addressIndicesByHost.computeIfAbsent(host, k -> selectFirstIndex(addresses))
                                % addresses.length;
                try {
                    super.connect(new InetSocketAddress(addresses[index], port), timeoutMillis);
                } catch (IOException error) {
                    close();
                    addressIndicesByHost.put(host, index + 1);
                    throw new AddressException(error, addresses.length);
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
