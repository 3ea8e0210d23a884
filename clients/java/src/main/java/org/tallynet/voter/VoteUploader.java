package org.tallynet.voter;

import static org.tallynet.voter.FormatException.require;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import org.tallynet.voter.Gateways.RoundsReplaced;
import org.tallynet.voter.Records.Receipt;
import org.tallynet.voter.Records.Transfer;
import org.tallynet.voter.ServerList.Server;

/** PUT /v1/vote: sends the stored vote, and verifies and stores its receipt. */
final class VoteUploader {
    private static final int FIRST_PART_SIZE = 256 * 1024;
    private static final int RETRY_PART_SIZE = 16 * 1024;
    // A server allows a phone a burst of 32 signed requests.
    private static final int MAX_PART_COUNT = 24;

    private final PhoneState state;
    private final Gateways gateways;
    private final Failover failover;
    private final TaskFiles tasks;
    private final SigningKey key;
    private final int voter;

    VoteUploader(
            PhoneState state, Gateways gateways, Failover failover, TaskFiles tasks, SigningKey key,
            int voter) {
        this.state = state;
        this.gateways = gateways;
        this.failover = failover;
        this.tasks = tasks;
        this.key = key;
        this.voter = voter;
    }

    /** With {@code isRetry}, it asks for the server's offset, and sends smaller parts. */
    void sendVote(Server server, int attempt, boolean isRetry)
            throws IOException, ServerFailure, RoundsReplaced {
        PayloadCodec.Content vote = decodeVote();
        byte[] statement =
                Records.encodeVote(
                        state.serverList.networkId, state.lastFinalRound + 1, voter,
                        Crypto.computeVectorDigest(vote.vector), state.voteTask,
                        tasks.getReadyFileDigest());
        byte[] signed = Signed.signStatement(statement, voter, key);
        HeldResult base = state.finalResult;
        if (HeldResult.hasLabels(base) && base.statement.task.equals(state.voteTask)) {
            byte[] difference =
                    PayloadCodec.encodePayload(state.voteTask, vote, base.decodeLabels().vector);
            try {
                if (difference.length < state.votePayload.length) {
                    sendPayload(server, signed, attempt, state.lastFinalRound, difference, isRetry);
                    return;
                }
            } catch (ServerFailure failure) {
                if (!failure.code.equals("unknown_base")) {
                    throw failure;
                }
            }
        }
        sendPayload(server, signed, attempt, 0, state.votePayload, isRetry);
    }

    /** Returns whether a quorum knows a vote of this phone in that attempt of the round. */
    boolean checkVoteAdmitted(Server server, int attempt)
            throws IOException, ServerFailure, RoundsReplaced {
        byte[] nonce = new byte[RecordReader.DIGEST_SIZE]; // it makes the server ask the others
        new SecureRandom().nextBytes(nonce);
        byte[] networkId = state.serverList.networkId;
        byte[] statement = Records.encodePresence(networkId, voter, state.lastFinalRound, nonce);
        byte[] signed = Signed.signStatement(statement, voter, key);
        byte[] request = new RecordWriter().writeSection(Body.SIGNED, signed).toBytes();
        Body answer = gateways.sendRequest(server, "presence", "", request).body;
        Records.Status status = new Records.Status(answer.getSection(Body.STATUS));
        if (status.lastDecidedRound != state.lastFinalRound) {
            throw new ServerFailure(
                    "stale", "round " + (state.lastFinalRound + 1) + " is not open there");
        }
        if (!answer.hasSection(Body.ADMISSION)) {
            return false;
        }
        RecordReader reader = new RecordReader(answer.getSection(Body.ADMISSION));
        int roundNumber = reader.readIndex("round_number");
        return roundNumber > state.lastFinalRound + 1
                || roundNumber == state.lastFinalRound + 1 && reader.readIndex("attempt") >= attempt;
    }

    boolean isReceiptForStoredVote() throws FormatException {
        byte[] digest = Crypto.computeVectorDigest(decodeVote().vector);
        byte[] voteId = Arrays.copyOf(digest, Records.VOTE_ID_SIZE);
        return Arrays.equals(voteId, PhoneState.decodeReceipt(state.receipt).voteId);
    }

    private PayloadCodec.Content decodeVote() throws FormatException {
        return PayloadCodec.decodePayload(state.voteTask, state.votePayload, null, false);
    }

    private void sendPayload(
            Server server, byte[] signed, int attempt, int baseRound, byte[] payload,
            boolean isRetry)
            throws IOException, ServerFailure, RoundsReplaced {
        byte[] digest = Crypto.computeHash(payload);
        int partSize = isRetry ? RETRY_PART_SIZE : FIRST_PART_SIZE;
        partSize = Math.max(partSize, payload.length / MAX_PART_COUNT + 1);
        boolean isOffsetQuery = isRetry && payload.length > partSize;
        for (int offset = 0; ; isOffsetQuery = false) {
            int end = isOffsetQuery ? 0 : Math.min(payload.length, offset + partSize);
            byte[] request =
                    new RecordWriter()
                            .writeSection(Body.SIGNED, signed)
                            .writeSection(
                                    Body.TRANSFER,
                                    Transfer.encode(baseRound, payload.length, digest, offset))
                            .writeSection(Body.PAYLOAD, Arrays.copyOfRange(payload, offset, end))
                            .toBytes();
            Gateways.Answer answer =
                    gateways.sendRequest(server, "vote", "&attempt=" + attempt, request);
            if (answer.status == 200) {
                acceptReceipt(gateways.verifyCertificate(answer), attempt);
                return;
            }
            // Each part must advance the offset, or one server could keep the phone uploading.
            int nextOffset = new Transfer(answer.body.getSection(Body.TRANSFER)).offset;
            int minimum = isOffsetQuery ? 0 : offset == 0 ? 1 : end;
            if (nextOffset < minimum && end - offset < payload.length) {
                offset = 0; // a load balancer has chosen another server
                partSize = payload.length;
            } else {
                offset = RecordReader.checkRange("offset", nextOffset, minimum, payload.length - 1);
                failover.recordUpload(server, offset / partSize);
            }
        }
    }

    private void acceptReceipt(Signed certificate, int openAttempt) throws IOException {
        Receipt receipt = new Receipt(certificate.statement);
        require(
                receipt.roundNumber == state.lastFinalRound + 1 && receipt.voter == voter,
                "the receipt is for voter " + receipt.voter + " in round " + receipt.roundNumber);
        require(
                receipt.attempt >= openAttempt,
                "the receipt's attempt is " + receipt.attempt + "; expected " + openAttempt);
        state.receipt = certificate.encoded;
        state.isRegistered = true;
        state.mayHaveVoted = false;
        state.save();
    }
}
