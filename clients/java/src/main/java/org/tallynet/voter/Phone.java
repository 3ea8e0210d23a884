package org.tallynet.voter;

import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A voter of a tallynet network. It needs no thread or connection between visits, and its process
 * may be killed at any time. A call fails with an IOException while another one, of any thread or
 * process, uses the same directory.
 */
public final class Phone {
    private final byte[] shippedListStatement;
    private final Map<String, Long> retryTimesByUrl = new HashMap<>();
    final File directory;
    final ServerList shippedList;
    final Task task;
    final SigningKey key;
    volatile int backlog;

    /**
     * @param directory where the phone keeps its state; it is created if necessary
     * @param serverList the content of {@code server_list.bin}, as shipped with the application
     */
    public Phone(File directory, byte[] serverList, Task task, SigningKey key)
            throws FormatException {
        this.directory = directory;
        this.task = task;
        this.key = key;
        try {
            shippedListStatement = new Signed(serverList).statement;
            shippedList = new ServerList(shippedListStatement);
        } catch (FormatException error) {
            throw new FormatException("serverList is no server_list.bin: " + error.getMessage());
        }
    }

    /** Skips all but the last {@code roundCount} final rounds. By default, none is skipped. */
    public void setBacklog(int roundCount) {
        if (roundCount < 1) {
            throw new IllegalArgumentException(
                    "roundCount is " + roundCount + "; expected at least 1");
        }
        backlog = roundCount;
    }

    /**
     * Returns false until {@link #storeTicket} is called for the present key, and again after the
     * servers have refused that ticket with {@code invalid_ticket}.
     */
    public boolean hasTicket() throws IOException {
        try (PhoneState state = openState()) {
            return hasTicket(state) && !state.isTicketRefused;
        }
    }

    /** Stores the ticket that the application's backend has issued for the key. */
    public void storeTicket(byte[] ticket) throws IOException {
        Records.Ticket fields = new Records.Ticket(ticket);
        FormatException.require(
                Arrays.equals(fields.networkId, shippedList.networkId),
                "the ticket has another network_id than serverList");
        FormatException.require(
                Arrays.equals(fields.publicKey, key.getPublicKey()),
                "the ticket has another public_key than the phone");
        try (PhoneState state = openState()) {
            if (state.ticket == null || new Records.Ticket(state.ticket).voter != fields.voter) {
                state.discardVoter();
            }
            state.ticket = ticket.clone();
            state.isTicketRefused = false;
            state.save();
        }
    }

    /**
     * Enrolls, fetches new results, and then confirms one or votes. It blocks for at most
     * {@code timeoutMillis}, except that it interrupts no call of {@code application} and no fsync.
     *
     * @throws RefusedException if a retry will not help, for example if the phone is revoked
     * @throws java.io.InterruptedIOException if the thread is interrupted while it waits
     */
    public Outcome runVisit(Application application, long timeoutMillis) throws IOException {
        Failover failover = new Failover(timeoutMillis, retryTimesByUrl);
        try (PhoneState state = openState()) {
            if (!hasTicket(state)) {
                throw new IllegalStateException("the phone's key has no ticket; call storeTicket");
            }
            try {
                return new Visit(this, state, application, failover).runSteps();
            } catch (RefusedException refusal) {
                if (refusal.code.equals("invalid_ticket")) {
                    state.isTicketRefused = true; // it stays usable, since errors are unsigned
                    state.save();
                }
                throw refusal;
            }
        }
    }

    /** Returns the labels of the last final round that the phone holds, or null without them. */
    public Labels getLabels() throws IOException {
        try (PhoneState state = openState()) {
            HeldResult held = state.finalResult;
            return HeldResult.hasLabels(held)
                    ? new Labels(held.statement, held.decodeLabels())
                    : null;
        }
    }

    /** Returns the receipt, result and participation of the last violated receipt, if any. */
    public List<byte[]> getViolation() throws IOException {
        try (PhoneState state = openState()) {
            return state.violation;
        }
    }

    private boolean hasTicket(PhoneState state) throws FormatException {
        return state.ticket != null
                && Arrays.equals(new Records.Ticket(state.ticket).publicKey, key.getPublicKey());
    }

    private PhoneState openState() throws IOException {
        return PhoneState.open(directory, shippedListStatement);
    }
}
