package org.tallynet.voter;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.logging.Logger;
import org.tallynet.voter.Gateways.RoundsReplaced;
import org.tallynet.voter.Records.Status;
import org.tallynet.voter.ServerList.Server;

/** The steps of a visit. After a failure they begin again, at another server. */
final class Visit {
    private static final Logger LOGGER = Logger.getLogger("org.tallynet.voter");

    private final PhoneState state;
    private final Application application;
    private final Failover failover;
    private final Task shippedTask;
    private final SigningKey key;
    private final int voter;
    private final Gateways gateways;
    private final ResultDownloader downloader;
    private final TaskFiles tasks;
    private final VoteUploader uploader;
    private final Confirmer confirmer;

    Visit(Phone phone, PhoneState state, Application application, Failover failover)
            throws FormatException {
        this.state = state;
        this.application = application;
        this.failover = failover;
        shippedTask = phone.task;
        key = phone.key;
        voter = new Records.Ticket(state.ticket).voter;
        gateways = new Gateways(phone, state, application, failover);
        downloader = new ResultDownloader(state, gateways, phone.backlog);
        tasks = new TaskFiles(phone, state, gateways, application);
        uploader = new VoteUploader(state, gateways, failover, tasks, key, voter);
        confirmer = new Confirmer(state, gateways, tasks, application, key, voter);
    }

    static void logFailure(Server server, Exception failure) {
        LOGGER.info(server.url + ": " + failure.getMessage());
    }

    Outcome runSteps() throws IOException {
        // A damaged state's successor has the shipped list, which may follow a recovery.
        int firstRound = state.serverList.findFirstReplacedRound();
        boolean isEmpty =
                state.lastFinalRound == 0 && state.decidedResult == null && state.votePayload == null;
        if (state.mayHaveVoted && isEmpty && firstRound < Integer.MAX_VALUE) {
            application.discardRounds(firstRound);
        }
        tasks.deleteOversizedDownloads();
        if (state.hasUndeliveredLabels && !tasks.isMissing(state.finalResult.statement.task)) {
            deliverLabels();
        }
        Server server;
        while ((server = failover.selectServer(gateways.listServers())) != null) {
            ServerFailure failure;
            try {
                return visitServer(server);
            } catch (RoundsReplaced restart) {
                continue;
            } catch (FormatException error) {
                failure = new ServerFailure("invalid_answer", error.getMessage());
            } catch (ServerFailure error) {
                failure = error;
            }
            logFailure(server, failure);
            if (failover.recordFailure(server, failure, gateways.listServers())) {
                gateways.leaveServer(server);
            }
            if (failover.getRetryDelayMillis(server) == 0) { // otherwise that address works
                gateways.fetchListsFromFallback();
            }
        }
        return state.contradiction == null ? Outcome.TIMED_OUT : Outcome.FORKED;
    }

    private Outcome visitServer(Server server) throws IOException, ServerFailure, RoundsReplaced {
        boolean isEnrolling = false;
        boolean canVote = true;
        try {
            Status status = fetchResults(server);
            if (state.contradiction != null) {
                return reportContradiction();
            }
            if (state.decidedResult == null || !state.isRegistered) {
                tasks.fetchOpenTask(server, status.task);
            }
            // A registered phone raises the quorum, also of a round in which it cannot vote.
            canVote = tasks.hasTask(status.task);
            isEnrolling = canVote && !state.isRegistered && !sendTicket(server);
            Outcome outcome = Outcome.CONFIRMED;
            if (state.decidedResult == null) {
                if (isEnrolling && state.votePayload == null) return Outcome.ENROLLING;
                confirmer.checkReceipts(server);
                outcome = submitVote(server, status);
            } else if (!state.isConfirmed || status.renewalHeight > 0) {
                confirmer.confirmResult(server, state.decidedResult.certificate);
            }
            prepareAnnouncedTask(server);
            return outcome;
        } catch (ServerFailure failure) {
            if (!failure.code.equals("not_registered")) throw failure;
            if (!canVote) {
                LOGGER.warning("the phone does not enroll, since it lacks the next round's task");
                return Outcome.NOT_VOTED;
            }
            if (isEnrolling || !sendTicket(server)) return Outcome.ENROLLING;
            throw failure;
        }
    }

    /** The visit is complete without it, so the next one continues after a failure. */
    private void prepareAnnouncedTask(Server server) throws IOException, RoundsReplaced {
        try {
            tasks.deleteUnusedDownloads();
            tasks.fetchAnnouncedTask(server);
        } catch (InterruptedIOException interruption) {
            throw interruption;
        } catch (ServerFailure | IOException failure) {
            logFailure(server, failure);
        }
    }

    /** Returns whether the phone is registered. */
    private boolean sendTicket(Server server) throws IOException, ServerFailure, RoundsReplaced {
        byte[] signed = Signed.signStatement(state.ticket, voter, key);
        byte[] request = new RecordWriter().writeSection(Body.SIGNED, signed).toBytes();
        boolean isRegistered =
                gateways.sendRequest(server, "enrollment", "", request).status == 200;
        if (isRegistered && !state.isRegistered) {
            state.isRegistered = true;
            state.save();
        }
        return isRegistered;
    }

    private Status fetchResults(Server server) throws IOException, ServerFailure, RoundsReplaced {
        deliverLabelsWithTask(server);
        while (true) {
            Status status = downloader.fetchState(server);
            deliverLabelsWithTask(server);
            if (state.contradiction != null
                    || state.decidedResult != null
                    || status.lastDecidedRound <= state.lastFinalRound) {
                return status;
            }
        }
    }

    /** The application gets each task before the labels of its rounds. */
    private void deliverLabelsWithTask(Server server)
            throws IOException, ServerFailure, RoundsReplaced {
        if (state.hasUndeliveredLabels) {
            tasks.fetchRoundTask(server, state.finalResult.statement);
            deliverLabels();
        }
    }

    private void deliverLabels() throws IOException {
        HeldResult held = state.finalResult;
        application.acceptLabels(new Labels(held.statement, held.decodeLabels()));
        state.hasUndeliveredLabels = false;
        state.save();
    }

    private Outcome reportContradiction() throws IOException, RoundsReplaced {
        Records.Result other = PhoneState.decodeResult(state.contradiction);
        byte[] own = state.findContradicted(other).certificate;
        application.reportViolation(
                "a result of round " + other.roundNumber + " contradicts the stored one",
                Arrays.asList(own.clone(), state.contradiction.clone()));
        confirmer.sendEvidence(own);
        return Outcome.FORKED;
    }

    private Outcome submitVote(Server server, Status status)
            throws IOException, ServerFailure, RoundsReplaced {
        boolean isRetry = state.votePayload != null;
        if (!isRetry) {
            if (state.mayHaveVoted && uploader.checkVoteAdmitted(server, status.attempt)) {
                LOGGER.warning("the round has a vote from before the damage to the phone's state");
                return Outcome.NOT_VOTED;
            }
            Task task = tasks.findOpenTask() == null ? status.task : tasks.findOpenTask();
            if (!status.task.equals(task) || !tasks.hasTask(task)) {
                Task expected = status.task.equals(task) ? shippedTask : task;
                throw new ServerFailure(
                        "wrong_task", "the round has " + status.task + "; expected " + expected);
            }
            application.selectTask(task);
            int minimum = state.serverList.minimumLabelVotes;
            if (minimum < application.getMinimumLabelVotes()) {
                throw new ServerFailure(
                        "wrong_task",
                        "the network's minimum_label_votes is " + minimum + "; expected at least "
                                + application.getMinimumLabelVotes());
            }
            int[] vector = application.computeVote(state.lastFinalRound + 1);
            if (vector == null) {
                return Outcome.NOT_VOTED;
            }
            task.checkVector(vector);
            state.votePayload =
                    PayloadCodec.encodePayload(task, new PayloadCodec.Content(vector, null), null);
            state.voteTask = task;
            state.save();
        }
        if (state.receipt == null
                || PhoneState.decodeReceipt(state.receipt).attempt < status.attempt) {
            try {
                uploader.sendVote(server, status.attempt, isRetry);
            } catch (ServerFailure failure) {
                if (!isRetry && failure.code.equals("not_registered")) { // no server has admitted it
                    state.votePayload = null;
                    state.voteTask = null;
                    state.save();
                }
                throw failure;
            }
        }
        return uploader.isReceiptForStoredVote() ? Outcome.VOTED : Outcome.VOTED_EARLIER;
    }
}
