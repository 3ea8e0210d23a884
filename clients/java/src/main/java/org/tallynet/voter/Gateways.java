package org.tallynet.voter;

import java.io.IOException;
import java.util.List;
import org.tallynet.voter.ServerList.Server;

/** Sends the requests of one visit, and applies the server lists in their answers. */
final class Gateways {
    private static final int MAX_LISTS_PER_ANSWER = 8;

    static final class Answer {
        final int status;
        final Body body;

        Answer(int status, Body body) {
            this.status = status;
            this.body = body;
        }
    }

    private final PhoneState state;
    private final ServerList shippedList;
    private final Application application;
    private final Failover failover;
    private final HttpsTransport transport = new HttpsTransport();

    /** A server list has replaced rounds, so the visit must begin again. */
    static final class RoundsReplaced extends Exception {
        private static final long serialVersionUID = 1;
    }

    Gateways(PhoneState state, ServerList shippedList, Application application, Failover failover) {
        this.state = state;
        this.shippedList = shippedList;
        this.application = application;
        this.failover = failover;
    }

    /**
     * An upgraded application may ship a later list than the stored one. That supplies only the
     * addresses: adopting it would skip the first_replaced_round of the lists between the two.
     */
    private ServerList getAddressList() {
        return shippedList.sequence > state.serverList.sequence ? shippedList : state.serverList;
    }

    List<Server> listServers() {
        return getAddressList().servers;
    }

    /** {@code query} is empty or begins with an ampersand. A null {@code body} sends a GET. */
    Answer sendRequest(Server server, String route, String query, byte[] body)
            throws IOException, ServerFailure, RoundsReplaced {
        while (true) {
            if (failover.getRemainingMillis() <= 0 || failover.getRetryDelayMillis(server) > 0) {
                throw new ServerFailure(
                        "not_sent", "the deadline or Retry-After forbids a request");
            }
            int sequence = state.serverList.sequence;
            String url = server.url + "/v1/" + route + "?list=" + sequence + query;
            HttpsTransport.Response response;
            try {
                response =
                        transport.sendRequest(
                                url,
                                getAddressList().tlsRoot,
                                body,
                                failover.getConnectTimeoutMillis(),
                                failover.getRemainingMillis());
            } catch (ServerFailure failure) {
                failover.recordRetryAfter(server, failure);
                throw failure;
            }
            Body answer = new Body(response.content, body == null);
            applyServerLists(answer.serverLists);
            if (state.serverList.sequence - sequence < MAX_LISTS_PER_ANSWER) {
                return new Answer(response.status, answer);
            }
        }
    }

    private void applyServerLists(List<byte[]> encodedLists) throws IOException, RoundsReplaced {
        for (byte[] encoded : encodedLists) {
            Signed signed = new Signed(encoded);
            if (new ServerList(signed.statement).sequence <= state.serverList.sequence) {
                continue;
            }
            int firstReplacedRound = state.serverList.verifySuccessor(signed).firstReplacedRound;
            if (firstReplacedRound > 0) {
                // Before the list is stored, so that a crash repeats the call.
                application.discardRounds(firstReplacedRound);
                state.discardRounds(firstReplacedRound);
            }
            state.setServerList(signed.statement);
            state.save();
            if (firstReplacedRound > 0) {
                throw new RoundsReplaced();
            }
        }
    }

    /** Returns the answer's certificate, verified under the newest list. */
    Signed verifyCertificate(Answer answer) throws FormatException {
        Signed certificate = new Signed(answer.body.getSection(Body.SIGNED));
        state.serverList.verifyCertificate(certificate);
        return certificate;
    }
}
