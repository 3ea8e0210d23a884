package org.tallynet.voter;

import java.io.IOException;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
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

    /** Several servers can share a URL, so it is next asked over a new connection. */
    void leaveServer(Server server) {
        transport.leaveServer(server.url);
    }

    /** {@code query} is empty or begins with an ampersand. A null {@code body} sends a GET. */
    Answer sendRequest(Server server, String route, String query, byte[] body)
            throws IOException, ServerFailure, RoundsReplaced {
        return sendRequest(getAddressList(), server, route, query, body);
    }

    /**
     * The newest addresses may be unusable, so this asks one other address for later lists. It gets
     * nothing else, since the operator may have withdrawn its TLS authority.
     */
    void fetchListsFromFallback() throws IOException {
        List<Map.Entry<ServerList, Server>> endpoints = new ArrayList<>();
        ServerList newest = getAddressList();
        for (ServerList list : new ServerList[] {state.fallbackList, state.serverList}) {
            for (Server server : list == null ? new ArrayList<Server>() : list.servers) {
                if (!(newest.hasUrl(server.url) && Arrays.equals(list.tlsRoot, newest.tlsRoot))) {
                    endpoints.add(new SimpleEntry<>(list, server));
                }
            }
        }
        if (endpoints.isEmpty()) {
            return;
        }
        Map.Entry<ServerList, Server> endpoint =
                endpoints.get(failover.selectFallbackIndex(endpoints.size()));
        String query = "&decided=1&after=" + state.lastFinalRound;
        try {
            sendRequest(endpoint.getKey(), endpoint.getValue(), "state", query, null);
        } catch (RoundsReplaced restart) {
            // The visit begins again anyway.
        } catch (ServerFailure | FormatException failure) {
            Visit.logFailure(endpoint.getValue(), failure);
            leaveServer(endpoint.getValue());
        }
    }

    private Answer sendRequest(
            ServerList addressList, Server server, String route, String query, byte[] body)
            throws IOException, ServerFailure, RoundsReplaced {
        ServerList newestList = state.serverList;
        int firstReplacedRound = Integer.MAX_VALUE;
        boolean mayKeepLostRounds = false;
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
                                addressList.tlsRoot,
                                body,
                                body == null ? authorizeRead(namedList) : null,
                                failover.getConnectTimeoutMillis(),
                                failover.getRemainingMillis());
            } catch (ServerFailure failure) {
                failover.recordRetryAfter(server, failure);
                throw failure;
            }
            Body answer = new Body(response.content, body == null);
            // Only the payload of a GET may be incomplete: it is the last section, and resumable.
            if (!response.isComplete && (body != null || !answer.hasSection(Body.PAYLOAD))) {
                throw new ServerFailure(
                        "interrupted",
                        "the answer has ended after " + response.content.length + " bytes");
            }
            for (byte[] encoded : answer.serverLists) {
                ServerList next = newestList.followList(new Signed(encoded));
                if (next != newestList) {
                    firstReplacedRound =
                            Math.min(firstReplacedRound, newestList.findReplacedRound(next));
                    boolean isLost = next.sequence <= newestList.sequence; // by a restore
                    mayKeepLostRounds |= isLost && newestList.mayOmitReplacements();
                    newestList = next;
                }
            }
            if (mayKeepLostRounds && state.lacksHashBefore(firstReplacedRound)) {
                firstReplacedRound = 1;
            }
            boolean isRepeated = answer.hasSection(Body.REPEAT);
            if (newestList == namedList
                    || answer.serverLists.size() < MAX_LISTS_PER_ANSWER && !isRepeated) {
                storeServerList(newestList, firstReplacedRound, server.url, addressList);
                FormatException.require(
                        !isRepeated, "the answer asks for a repetition, and has no later list");
                return new Answer(response.status, answer);
            }
            boolean hasEvidence = body != null && new Body(body, false).hasSection(Body.EVIDENCE);
            if (hasEvidence && firstReplacedRound != Integer.MAX_VALUE) {
                throw new ServerFailure(
                        "not_sent", "a server list may replace the evidence's round");
            }
        }
    }

    static String formatAuthorization(byte[] signedAccess) {
        return "Tallynet " + Base64.getEncoder().encodeToString(signedAccess);
    }

    /** A key in secure hardware is slow, so the reads of a visit share one signature. */
    private String authorizeRead(ServerList serverList) throws IOException, FormatException {
        if (authorizedSequence != serverList.sequence) {
            int voter = new Records.Ticket(state.ticket).voter;
            byte[] statement = Records.encodeAccess(serverList, voter, state.ticket);
            authorization = formatAuthorization(Signed.signStatement(statement, voter, key));
            authorizedSequence = serverList.sequence;
        }
        return authorization;
    }

    /**
     * Only the last list is stored, since one in between may have no URL that still works. {@code
     * url} has answered under the TLS authority of {@code usedList}.
     */
    private void storeServerList(
            ServerList serverList, int firstReplacedRound, String url, ServerList usedList)
            throws IOException, RoundsReplaced {
        ServerList storedList = state.serverList;
        ServerList storedFallback = state.fallbackList;
        boolean replacesRounds = firstReplacedRound < Integer.MAX_VALUE;
        if (replacesRounds) {
            // Before the list is stored, so that a crash repeats the call.
            application.discardRounds(firstReplacedRound);
            state.discardRounds(firstReplacedRound);
        }
        state.serverList = serverList;
        ServerList addressList = getAddressList();
        if (addressList.hasUrl(url) && Arrays.equals(usedList.tlsRoot, addressList.tlsRoot)) {
            state.fallbackList = null;
        } else if (usedList.hasUrl(url)) {
            state.fallbackList = usedList;
        }
        if (serverList != storedList || state.fallbackList != storedFallback) {
            state.save();
        }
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
