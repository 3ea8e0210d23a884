package org.tallynet.voter;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.tallynet.voter.Gateways.RoundsReplaced;
import org.tallynet.voter.PhoneState.UncheckedReceipt;
import org.tallynet.voter.Records.Participation;
import org.tallynet.voter.Records.Result;
import org.tallynet.voter.ServerList.Server;

/** PUT /v1/confirmation: confirms stored results, checks receipts, and sends evidence of a fork. */
final class Confirmer {
    // In one visit. The parts of a vote need most of the burst of 32 requests.
    private static final int MAX_CHECK_COUNT = 4;

    private final PhoneState state;
    private final Gateways gateways;
    private final TaskFiles tasks;
    private final Application application;
    private final SigningKey key;
    private final int voter;
    private boolean hasSentEvidence;
    private boolean hasCheckFailed;

    Confirmer(
            PhoneState state, Gateways gateways, TaskFiles tasks,
            Application application, SigningKey key,
            int voter) {
        this.state = state;
        this.gateways = gateways;
        this.tasks = tasks;
        this.application = application;
        this.key = key;
        this.voter = voter;
    }

    /** {@code resultCertificate} must be fsynced. */
    void confirmResult(Server server, byte[] resultCertificate)
            throws IOException, ServerFailure, RoundsReplaced {
        Result result = PhoneState.decodeResult(resultCertificate);
        Gateways.Answer answer;
        try {
            answer = gateways.sendRequest(server, "confirmation", "", buildRequest(result, null));
        } catch (ServerFailure failure) {
            if (failure.code.equals("other_result")) {
                sendEvidence(resultCertificate);
            }
            throw failure;
        }
        Signed certificate = gateways.verifyCertificate(answer);
        Participation participation = new Participation(certificate.statement);
        FormatException.require(
                participation.roundNumber == result.roundNumber
                        && participation.voter == voter
                        && Arrays.equals(participation.decisionHash, result.decisionHash),
                "the participation has another round_number, voter or decision_hash");
        application.acceptParticipation(result.roundNumber, participation.isCounted);
        for (UncheckedReceipt unchecked : new ArrayList<>(state.uncheckedReceipts)) {
            if (Arrays.equals(resultCertificate, unchecked.result)) {
                checkReceipt(unchecked, participation, certificate.encoded);
            }
        }
        state.isConfirmed |= result.roundNumber > state.lastFinalRound;
        state.isRegistered = true;
        state.save();
    }

    /** A failure must not keep the phone from voting, so it leaves the check to the next visit. */
    void checkReceipts(Server server) throws IOException, RoundsReplaced {
        if (hasCheckFailed) return; // each Retry-After would also forbid the vote at that server
        List<UncheckedReceipt> receipts = new ArrayList<>(state.uncheckedReceipts);
        Collections.reverse(receipts);
        try {
            for (int index = 0; index < Math.min(receipts.size(), MAX_CHECK_COUNT); index++) {
                confirmResult(server, receipts.get(index).result);
            }
        } catch (ServerFailure | FormatException failure) {
            hasCheckFailed = true;
            Visit.logFailure(server, failure);
        }
    }

    private void checkReceipt(
            UncheckedReceipt unchecked, Participation participation, byte[] certificate)
            throws IOException {
        Result result = PhoneState.decodeResult(unchecked.result);
        if (PhoneState.decodeReceipt(unchecked.receipt).isViolatedBy(result, participation)) {
            state.violation.clear();
            state.violation.addAll(Arrays.asList(unchecked.receipt, unchecked.result, certificate));
            state.save();
            application.reportViolation(
                    "round " + result.roundNumber + " does not count the vote of its receipt",
                    state.copyViolation());
        }
        state.uncheckedReceipts.remove(unchecked);
    }

    /** Shows every server the phone's own result, at most once in a visit. */
    void sendEvidence(byte[] resultCertificate) throws IOException, RoundsReplaced {
        if (hasSentEvidence) {
            return;
        }
        hasSentEvidence = true;
        byte[] request =
                buildRequest(PhoneState.decodeResult(resultCertificate), resultCertificate);
        for (Server server : gateways.listServers()) {
            try {
                gateways.sendRequest(server, "confirmation", "", request);
            } catch (ServerFailure | FormatException failure) {
                Visit.logFailure(server, failure);
            }
            gateways.leaveServer(server);
        }
    }

    private byte[] buildRequest(Result result, byte[] evidence) throws IOException {
        byte[] statement =
                Records.encodeConfirmation(
                        state.serverList.networkId, result.roundNumber, voter, result.decisionHash,
                        tasks.getReadyFileDigest());
        return new RecordWriter()
                .writeSection(Body.SIGNED, Signed.signStatement(statement, voter, key))
                .writeSection(Body.EVIDENCE, evidence)
                .toBytes();
    }
}
