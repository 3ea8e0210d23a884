package org.tallynet.voter;

import static org.tallynet.voter.FormatException.require;

import java.io.IOException;
import java.util.Arrays;
import org.tallynet.voter.Gateways.RoundsReplaced;
import org.tallynet.voter.Records.Result;
import org.tallynet.voter.Records.Status;
import org.tallynet.voter.Records.Transfer;
import org.tallynet.voter.ServerList.Server;

/** GET /v1/state: verifies and stores the next result. */
final class ResultDownloader {
    private final PhoneState state;
    private final Gateways gateways;
    private final int backlog;

    /** A {@code backlog} of 0 is no limit. */
    ResultDownloader(PhoneState state, Gateways gateways, int backlog) {
        this.state = state;
        this.gateways = gateways;
        this.backlog = backlog;
    }

    /** Stores the answer's result or contradiction, and returns its unsigned status. */
    Status fetchState(Server server) throws IOException, ServerFailure, RoundsReplaced {
        Gateways.Answer answer = gateways.sendRequest(server, "state", buildQuery(), null);
        Status status = new Status(answer.body.getSection(Body.STATUS));
        boolean hasResult = answer.body.hasSection(Body.SIGNED);
        int servedRound =
                hasResult
                        ? PhoneState.decodeResult(answer.body.getSection(Body.SIGNED)).roundNumber
                        : 0;
        if (servedRound != state.lastFinalRound + 1 && state.contradiction == null) {
            verifyHeldResult(server, answer.body, status);
        }
        if (state.contradiction != null) {
            return status;
        }
        if (hasResult) {
            acceptResult(server, gateways.verifyCertificate(answer), answer.body);
        } else if (state.decidedResult != null
                || status.lastFinalRound != state.lastFinalRound
                || status.lastDecidedRound != state.lastFinalRound) {
            throw new ServerFailure(
                    "stale", "no result after round " + state.lastFinalRound
                            + ", with last_decided_round " + status.lastDecidedRound
                            + ". If a restore has removed rounds from all servers, "
                            + describeRemedy(status.lastDecidedRound + 1));
        }
        return status;
    }

    /** Compares the last final result with the servers' one, which the answer does not certify. */
    private void verifyHeldResult(Server server, Body body, Status status)
            throws IOException, ServerFailure, RoundsReplaced {
        int roundNumber = state.lastFinalRound;
        if (state.findHashPrefix(roundNumber) == null || roundNumber > status.lastFinalRound) {
            return;
        }
        if (!body.hasSection(Body.HELD_HASH)
                || state.hasOtherHash(roundNumber, body.getSection(Body.HELD_HASH))) {
            compareResult(gateways.fetchOldResult(server, roundNumber));
        }
    }

    /** Returns whether the verified {@code certificate} fits all that the phone has held. */
    private boolean compareResult(Signed certificate) throws IOException, ServerFailure {
        Result result = new Result(certificate.statement);
        if (state.findContradicted(result) != null) {
            state.contradiction = certificate.encoded;
            state.save();
            return false;
        }
        checkHash(result.roundNumber - 1, result.previousDecisionHash);
        checkHash(result.roundNumber, result.decisionHash);
        return true;
    }

    /** The phone has no certificate of that round as evidence. */
    private void checkHash(int roundNumber, byte[] decisionHash) throws ServerFailure {
        if (state.hasOtherHash(roundNumber, decisionHash)) {
            throw new ServerFailure(
                    "other_result",
                    "the phone has stored another result of round " + roundNumber + "; "
                            + describeRemedy(roundNumber));
        }
    }

    private static String describeRemedy(int roundNumber) {
        return "the operator must run `tallynet gateway publish --first-replaced-round` with "
                + roundNumber + " or less";
    }

    private String buildQuery() {
        String query = "&after=" + state.lastFinalRound;
        query += HeldResult.hasLabels(state.finalResult) ? "&base=1" : "";
        query += HeldResult.hasLabels(state.decidedResult) ? "&decided=1" : "";
        query += backlog == 0 ? "" : "&backlog=" + backlog;
        return query + buildResumption();
    }

    private String buildResumption() {
        if (state.downloadDigest == null) {
            return "";
        }
        return "&payload=" + Crypto.formatHex(state.downloadDigest)
                + "&offset=" + state.downloadPrefix.length;
    }

    private void acceptResult(Server server, Signed certificate, Body body)
            throws IOException, ServerFailure, RoundsReplaced {
        if (!compareResult(certificate)) {
            return;
        }
        Result result = new Result(certificate.statement);
        int nextRound = state.lastFinalRound + 1;
        boolean maySkip = backlog > 0 && result.isFinal();
        RecordReader.checkRange(
                "the result's round_number",
                result.roundNumber, nextRound, maySkip ? Integer.MAX_VALUE : nextRound);
        boolean isHeld = state.decidedResult != null && result.roundNumber == nextRound;
        if (isHeld && !result.isFinal()) {
            return;
        }
        byte[] payload;
        if (isHeld && HeldResult.hasLabels(state.decidedResult)) {
            payload = state.decidedResult.payload;
            HeldResult.decodeLabels(result, payload, null);
        } else if (backlog > 0 && !body.hasSection(Body.TRANSFER)) {
            payload = fetchOmittedLabels(server, result);
        } else {
            payload = assembleLabels(result, body);
        }
        state.addResult(new HeldResult(certificate.encoded, payload));
        state.save();
    }

    /** Returns no bytes only if the server states their loss: a proxy may have cut them off. */
    private byte[] fetchOmittedLabels(Server server, Result result)
            throws IOException, ServerFailure, RoundsReplaced {
        String query = "&after=" + (result.roundNumber - 1) + buildResumption();
        try {
            return assembleLabels(result, gateways.sendRequest(server, "state", query, null).body);
        } catch (ServerFailure failure) {
            if (failure.code.equals("labels_lost")) {
                return new byte[0];
            }
            throw failure;
        }
    }

    /** Returns the verified labels as a payload without a base. */
    private byte[] assembleLabels(Result result, Body body) throws IOException, ServerFailure {
        Transfer transfer = new Transfer(body.getSection(Body.TRANSFER));
        int maxSize = PayloadCodec.computeMaxSize(result.task.probeCount);
        RecordReader.checkRange("the transfer's size", transfer.size, 1, maxSize);
        int[] base = getBase(result, transfer.baseRound);
        RecordWriter assembly = new RecordWriter();
        if (transfer.offset > 0) {
            require(
                    Arrays.equals(transfer.payloadDigest, state.downloadDigest)
                            && transfer.offset == state.downloadPrefix.length,
                    "the transfer's offset " + transfer.offset + " was not requested");
            assembly.writeBytes(state.downloadPrefix);
        }
        byte[] payload = assembly.writeBytes(body.getSection(Body.PAYLOAD)).toBytes();
        if (payload.length < transfer.size) {
            state.downloadDigest = transfer.payloadDigest;
            state.downloadPrefix = payload;
            state.save();
            throw new ServerFailure(
                    "interrupted", payload.length + " of " + transfer.size + " bytes have arrived");
        }
        try {
            require(
                    Arrays.equals(Crypto.computeHash(payload), transfer.payloadDigest),
                    "the payload does not match payload_digest");
            PayloadCodec.Content labels = HeldResult.decodeLabels(result, payload, base);
            return base == null ? payload : PayloadCodec.encodePayload(result.task, labels, null);
        } catch (FormatException error) {
            if (state.downloadDigest != null) {
                state.downloadDigest = state.downloadPrefix = null;
                state.save();
            }
            throw error;
        }
    }

    private int[] getBase(Result result, int baseRound) throws FormatException {
        if (baseRound == 0) {
            return null;
        }
        require(
                state.finalResult != null
                        && baseRound == state.lastFinalRound
                        && result.task.equals(state.finalResult.statement.task),
                "the phone has no labels of base_round " + baseRound);
        return state.finalResult.decodeLabels().vector;
    }
}
