package org.tallynet.voter;

import java.io.IOException;
import java.util.Base64;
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
    private final SigningKey key;
    private int authorizedSequence; // of the server list that `authorization` names
    private String authorization;

    /** A server list has replaced rounds, so the visit must begin again. */
    static final class RoundsReplaced extends Exception {
        private static final long serialVersionUID = 1;
    }

    Gateways(Phone phone, PhoneState state, Application application, Failover failover) {
        this.state = state;
        shippedList = phone.shippedList;
        key = phone.key;
        this.application = application;
        this.failover = failover;
    }

    /**
     * An upgraded application may ship a later list than the stored one. That supplies only the
     * addresses: adopting it would skip the first_replaced_round of the lists between the two.
     */
    private ServerList getAddressList() {
        return shippedList.isLaterThan(state.serverList) ? shippedList : state.serverList;
    }

    List<Server> listServers() {
        return getAddressList().servers;
    }

    /** {@code query} is empty or begins with an ampersand. A null {@code body} sends a GET. */
    Answer sendRequest(Server server, String route, String query, byte[] body)
            throws IOException, ServerFailure, RoundsReplaced {
        ServerList newestList = state.serverList;
        int firstReplacedRound = Integer.MAX_VALUE;
        while (true) {
            if (failover.getRemainingMillis() <= 0 || failover.getRetryDelayMillis(server) > 0) {
                throw new ServerFailure(
                        "not_sent", "the deadline or Retry-After forbids a request");
            }
            ServerList namedList = newestList;
            String url = server.url + "/v1/" + route + "?list=" + namedList.sequence;
            url += "&issued=" + namedList.issueTime + query;
            HttpsTransport.Response response;
            try {
                response =
                        transport.sendRequest(
                                url,
                                getAddressList().tlsRoot,
                                body,
                                body == null ? authorizeRead(namedList) : null,
                                failover.getConnectTimeoutMillis(),
                                failover.getRemainingMillis());
            } catch (ServerFailure failure) {
                failover.recordRetryAfter(server, failure);
                throw failure;
            }
            Body answer = new Body(response.content, body == null);
            for (byte[] encoded : answer.serverLists) {
                ServerList next = newestList.followList(new Signed(encoded));
                if (next != newestList) {
                    firstReplacedRound =
                            Math.min(firstReplacedRound, newestList.findReplacedRound(next));
                    newestList = next;
                }
            }
            boolean isRepeated = answer.hasSection(Body.REPEAT);
            if (newestList == namedList
                    || answer.serverLists.size() < MAX_LISTS_PER_ANSWER && !isRepeated) {
                storeServerList(newestList, firstReplacedRound);
                FormatException.require(
                        !isRepeated, "the answer asks for a repetition, and has no later list");
                return new Answer(response.status, answer);
            }
        }
    }

    /** A key in secure hardware is slow, so the reads of a visit share one signature. */
    private String authorizeRead(ServerList serverList) throws IOException, FormatException {
        if (authorizedSequence != serverList.sequence) {
            int voter = new Records.Ticket(state.ticket).voter;
            byte[] statement = Records.encodeAccess(serverList, voter, state.ticket);
            byte[] signed = Signed.signStatement(statement, voter, key);
            authorization = "Tallynet " + Base64.getEncoder().encodeToString(signed);
            authorizedSequence = serverList.sequence;
        }
        return authorization;
    }

    /** Only the last list is stored, since one in between may have no URL that still works. */
    private void storeServerList(ServerList serverList, int firstReplacedRound)
            throws IOException, RoundsReplaced {
        if (serverList == state.serverList) {
            return;
        }
        boolean replacesRounds = firstReplacedRound < Integer.MAX_VALUE;
        if (replacesRounds) {
            // Before the list is stored, so that a crash repeats the call.
            application.discardRounds(firstReplacedRound);
            state.discardRounds(firstReplacedRound);
        }
        state.serverList = serverList;
        state.save();
        if (replacesRounds) {
            throw new RoundsReplaced();
        }
    }

    /** Returns the certificate of a round that the phone knows to be final. */
    Signed fetchOldResult(Server server, int roundNumber)
            throws IOException, ServerFailure, RoundsReplaced {
        String query = "&decided=1&after=" + (roundNumber - 1);
        Signed certificate = verifyCertificate(sendRequest(server, "state", query, null));
        int actualRound = new Records.Result(certificate.statement).roundNumber;
        RecordReader.checkRange("round_number", actualRound, roundNumber, roundNumber);
        return certificate;
    }

    /** Returns the answer's certificate, verified under the newest list. */
    Signed verifyCertificate(Answer answer) throws FormatException {
        Signed certificate = new Signed(answer.body.getSection(Body.SIGNED));
        state.serverList.verifyCertificate(certificate);
        return certificate;
    }
}
