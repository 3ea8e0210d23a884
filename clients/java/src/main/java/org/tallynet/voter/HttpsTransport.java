package org.tallynet.voter;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.MalformedURLException;
import java.net.URL;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** Sends one HTTPS request at a time, within a timeout. */
final class HttpsTransport {
    // A server may take 10 s to collect a certificate.
    private static final int READ_TIMEOUT_MILLIS = 15_000;
    // A server accepts a body for 30 s. The limit also stops one that sends a byte at a time.
    private static final int REQUEST_TIMEOUT_MILLIS = 45_000;
    private static final int DNS_NAME_TYPE = 2; // of a subjectAltName

    /** An answer with status 200 or 202. Its content ends early unless it is complete. */
    static final class Response {
        final int status;
        final byte[] content;
        final boolean isComplete;

        Response(int status, byte[] content, boolean isComplete) {
            this.status = status;
            this.isComplete = isComplete;
            this.content = content;
        }
    }

    // The platform reuses a connection only with the same factory.
    private AddressSelector socketFactory;
    private byte[] factoryRoot;
    private final Map<String, Integer> addressIndicesByHost = new ConcurrentHashMap<>();

    /** The next request to {@code url} takes a new connection, to the next address of its name. */
    void leaveServer(String url) {
        try {
            addressIndicesByHost.computeIfPresent(new URL(url).getHost(), (host, i) -> i + 1);
        } catch (MalformedURLException error) {
            return; // no request has used it
        }
        if (socketFactory != null) {
            socketFactory = new AddressSelector(socketFactory.delegate, addressIndicesByHost);
        }
    }

    /** Sends a GET with {@code authorization} if {@code body} is null, and otherwise a PUT. */
    Response sendRequest(
            String url,
            byte[] tlsRoot,
            byte[] body,
            String authorization,
            int connectTimeoutMillis,
            long timeoutMillis)
            throws ServerFailure, InterruptedIOException {
        Exchange exchange;
        try {
            exchange = new Exchange(url, getSocketFactory(tlsRoot), body);
            exchange.connection.setConnectTimeout(connectTimeoutMillis);
            if (body == null) {
                exchange.connection.setRequestProperty("Authorization", authorization);
            }
        } catch (IOException | GeneralSecurityException error) {
            throw new ServerFailure("no_answer", error.toString());
        }
        // The connection's timeouts cover neither name resolution nor writes, so it gets a thread.
        Thread thread = startDaemon(exchange);
        try {
            thread.join(Math.max(1, Math.min(timeoutMillis, REQUEST_TIMEOUT_MILLIS)));
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the visit's thread was interrupted");
        } finally {
            if (thread.isAlive()) {
                exchange.isCancelled = true;
                startDaemon(exchange.connection::disconnect); // It can block as well.
            }
        }
        boolean isComplete = exchange.isComplete; // first, since a cancelled thread may still append
        int status = exchange.status;
        if (status == 0) {
            throw new ServerFailure("no_answer", exchange.failure);
        }
        if (status != 200 && status != 202) {
            throw ServerFailure.parseError(
                    status, exchange.content.toByteArray(), exchange.retryAfter);
        }
        return new Response(status, exchange.content.toByteArray(), isComplete);
    }

    private static Thread startDaemon(Runnable task) {
        Thread thread = new Thread(task, "tallynet-request");
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    private SSLSocketFactory getSocketFactory(byte[] tlsRoot)
            throws IOException, GeneralSecurityException {
        if (!Arrays.equals(tlsRoot, factoryRoot)) {
            socketFactory = new AddressSelector(createSocketFactory(tlsRoot), addressIndicesByHost);
            factoryRoot = tlsRoot;
        }
        return socketFactory;
    }

    private static SSLSocketFactory createSocketFactory(byte[] tlsRoot)
            throws IOException, GeneralSecurityException {
        if (tlsRoot.length == 0) {
            return HttpsURLConnection.getDefaultSSLSocketFactory();
        }
        KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
        roots.load(null, null);
        CertificateFactory parser = CertificateFactory.getInstance("X.509");
        roots.setCertificateEntry(
                "root", parser.generateCertificate(new ByteArrayInputStream(tlsRoot)));
        TrustManagerFactory trust =
                TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(roots);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context.getSocketFactory();
    }

    /** The JDK's own check refuses every name with an underscore. The chain is verified by then. */
    private static boolean hasExactName(String host, SSLSession session) {
        try {
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names != null
                    && names.stream()
                            .filter(name -> name.get(0).equals(DNS_NAME_TYPE))
                            .anyMatch(name -> host.equalsIgnoreCase((String) name.get(1)));
        } catch (IOException | GeneralSecurityException error) {
            return false;
        }
    }

    private static final class Exchange implements Runnable {
        final HttpsURLConnection connection;
        final ByteArrayOutputStream content = new ByteArrayOutputStream();
        private final byte[] body;
        volatile boolean isCancelled;
        volatile boolean isComplete;
        volatile int status;
        volatile String retryAfter;
        volatile String failure = "the request timed out";

        Exchange(String url, SSLSocketFactory socketFactory, byte[] body) throws IOException {
            this.body = body;
            connection = (HttpsURLConnection) new URL(url).openConnection();
            connection.setSSLSocketFactory(socketFactory);
            if (connection.getURL().getHost().contains("_")) {
                connection.setHostnameVerifier(HttpsTransport::hasExactName);
            }
            connection.setInstanceFollowRedirects(false);
            connection.setUseCaches(false);
            connection.setReadTimeout(READ_TIMEOUT_MILLIS);
            connection.setRequestProperty("Accept-Encoding", "identity");
        }

        @Override
        public void run() {
            try {
                if (body != null) {
                    connection.setRequestMethod("PUT");
                    connection.setRequestProperty("Content-Type", "application/octet-stream");
                    connection.setDoOutput(true);
                }
                AddressSelector.connectToAnyAddress(connection);
                if (body != null) {
                    try (OutputStream output = connection.getOutputStream()) {
                        output.write(body);
                    }
                }
                int code = connection.getResponseCode();
                retryAfter = connection.getHeaderField("Retry-After");
                status = code;
                readContent(code < 400 ? connection.getInputStream() : connection.getErrorStream());
                isComplete = !isCancelled && content.size() >= connection.getContentLengthLong();
            } catch (IOException | RuntimeException error) {
                // On Android, an uncaught exception of any thread ends the process.
                failure = error.toString();
                connection.disconnect();
            }
        }

        private void readContent(InputStream stream) throws IOException {
            try (InputStream input = stream) {
                byte[] buffer = new byte[16 * 1024];
                int size;
                while (input != null && !isCancelled && (size = input.read(buffer)) >= 0) {
                    if (content.size() + size > Body.MAX_SIZE) {
                        status = 0;
                        throw new IOException("the answer exceeds " + Body.MAX_SIZE + " bytes");
                    }
                    content.write(buffer, 0, size);
                }
            }
        }
    }
}
