package org.tallynet.voter;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.logging.Logger;
import org.tallynet.voter.Records.Receipt;
import org.tallynet.voter.Records.Result;

/** What a phone stores. It is locked while it is open. An absent value is null. */
final class PhoneState implements Closeable {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_HASH_COUNT = 1_000;
    // It detects another chain; signatures keep a forged one out.
    private static final int HASH_PREFIX_SIZE = 8;
    private static final int MAX_UNCHECKED_COUNT = 32;
    private static final long MIN_FREE_BYTES_FOR_COPY = 32 << 20;
    private static final String LIST_COPY_NAME = "newest_server_list";
    private static final String TICKET_COPY_NAME = "ticket_copy";
    private static final String STATE_COPY_NAME = "state_copy";
    private static final Logger LOGGER = Logger.getLogger("org.tallynet.voter");

    /** The certificates of a receipt and of its round's result. */
    static final class UncheckedReceipt {
        final byte[] receipt;
        final byte[] result;

        UncheckedReceipt(byte[] receipt, byte[] result) {
            this.receipt = receipt;
            this.result = result;
        }
    }

    private final File directory;
    private final DurableFile file;
    /** It has a file of its own, which supplies fallback addresses once the state is lost. */
    private ServerList copiedList;
    /** It has a file of its own, which supplies the ticket if the state is damaged. */
    private byte[] copiedTicket;
    /** The result of encodePosition for the copy that replaces a damaged state. */
    private byte[] copiedPosition;
    /** Whether that copy has no labels, vote or download. */
    private boolean hasReducedCopy;

    ServerList serverList;
    /** It has addresses that worked, until one of the newest list has answered. */
    ServerList fallbackList;
    byte[] ticket;
    /** Whether the servers have answered the ticket with invalid_ticket. */
    boolean isTicketRefused;
    boolean isRegistered;
    /** Whether a damaged state may have had a vote; until the phone has a receipt. */
    boolean mayHaveVoted;

    int lastFinalRound;
    /** That of lastFinalRound, unless a recovery has replaced later rounds. */
    HeldResult finalResult;
    /** Whether the application has yet to receive the labels of finalResult. */
    boolean hasUndeliveredLabels;
    /** That of the round after lastFinalRound. */
    HeldResult decidedResult;
    boolean isConfirmed;

    /** The vote in the round after lastFinalRound, as a payload without a base. */
    byte[] votePayload;
    Task voteTask;
    byte[] receipt;

    /** Oldest first; each until a Participation has arrived. */
    final List<UncheckedReceipt> uncheckedReceipts = new ArrayList<>();

    /** The payload_digest and the first bytes of an interrupted download. */
    byte[] downloadDigest;
    byte[] downloadPrefix;

    /** The certificate of a result that contradicts a held one. */
    byte[] contradiction;
    /** The certificates of the last violated receipt. */
    final List<byte[]> violation = new ArrayList<>();

    /**
     * By round, a prefix of the decision_hash of each final result before finalResult. Round 0 is a
     * key until the oldest is evicted. A state of release 0.3.0 has none.
     */
    private final TreeMap<Integer, byte[]> hashPrefixes = new TreeMap<>();

    private PhoneState(File directory, DurableFile file) {
        this.directory = directory;
        this.file = file;
    }

    static PhoneState open(File directory, byte[] shippedListStatement) throws IOException {
        PhoneState state = new PhoneState(directory, DurableFile.open(directory, "state"));
        try {
            state.serverList = new ServerList(shippedListStatement);
            state.copiedList = state.serverList; // the shipped one needs no copy
            byte[] networkId = state.serverList.networkId;
            state.readTicketCopy();
            state.readFields(state.readStateCopy());
            if (!Arrays.equals(networkId, state.serverList.networkId)) {
                throw new IOException(directory + " belongs to another network than serverList");
            }
            state.readListCopy();
            return state;
        } catch (IOException | RuntimeException error) {
            state.close();
            throw error;
        }
    }

    /** A damaged or missing state counts as an old one, or as lost if {@code copy} is null. */
    private void readFields(byte[] copy) throws IOException {
        try {
            byte[] content = file.readContent();
            if (content != null) {
                decodeFields(new RecordReader(content));
                updateStateCopy(content); // the last process may have been killed before it
            } else if (copy != null) {
                decodeFields(new RecordReader(copy));
                mayHaveVoted = true;
            }
        } catch (DurableFile.DamagedException damage) {
            LOGGER.warning(damage.getMessage() + ", so the phone replaces it");
            if (directory.getUsableSpace() >= MIN_FREE_BYTES_FOR_COPY) {
                Path path = directory.toPath().resolve("state");
                Files.copy(path, path.resolveSibling("state.damaged"), REPLACE_EXISTING);
            }
            if (copy != null) {
                decodeFields(new RecordReader(copy));
            } else {
                ticket = copiedTicket;
                serverList = serverList.selectInitialList();
            }
            mayHaveVoted = true;
        }
    }

    private byte[] readStateCopy() {
        try (DurableFile copy = DurableFile.open(directory, STATE_COPY_NAME)) {
            byte[] content = copy.readContent();
            if (content == null) return null;
            PhoneState copied = new PhoneState(directory, copy);
            copied.decodeFields(new RecordReader(content));
            if (!Arrays.equals(copied.serverList.networkId, serverList.networkId)) return null;
            copiedPosition = copied.encodePosition();
            hasReducedCopy = Arrays.equals(content, copied.encodeFields(false));
            return content;
        } catch (IOException error) {
            return null; // the next save replaces it
        }
    }

    /** The copy must not take the space that the state or the application needs. */
    private void updateStateCopy(byte[] content) {
        boolean isReduced = directory.getUsableSpace() < MIN_FREE_BYTES_FOR_COPY;
        if (isReduced && !hasReducedCopy) {
            copiedPosition = null;
            new File(directory, STATE_COPY_NAME).delete();
        } else if (isReduced && hasUndeliveredLabels && decidedResult == null) {
            return; // a repair from the older copy downloads those labels again
        }
        byte[] position = encodePosition();
        if (Arrays.equals(position, copiedPosition)) return;
        try (DurableFile copy = DurableFile.open(directory, STATE_COPY_NAME)) {
            copy.replaceContent(isReduced ? encodeFields(false) : content);
            copiedPosition = position;
            hasReducedCopy = isReduced;
        } catch (IOException error) { // an older copy is valid too
            LOGGER.warning("cannot write " + STATE_COPY_NAME + ": " + error.getMessage());
            new File(directory, STATE_COPY_NAME + ".tmp").delete();
        }
    }

    /** The copy of the state is written when one of these changes: twice in a round. */
    private byte[] encodePosition() {
        RecordWriter writer = new RecordWriter();
        for (HeldResult held : new HeldResult[] {finalResult, decidedResult}) {
            writeOptional(writer, held == null ? null : held.certificate);
        }
        writeOptional(writer, ticket, serverList.statement, contradiction);
        return writer.toBytes();
    }

    private void readTicketCopy() {
        try (DurableFile copy = DurableFile.open(directory, TICKET_COPY_NAME)) {
            copiedTicket = copy.readContent();
        } catch (IOException error) {
            copiedTicket = null; // the next save replaces it
        }
    }

    private void writeTicketCopy() throws IOException {
        if (ticket != null && !Arrays.equals(ticket, copiedTicket)) {
            try (DurableFile copy = DurableFile.open(directory, TICKET_COPY_NAME)) {
                copy.replaceContent(ticket);
            }
            copiedTicket = ticket;
        }
    }

    private void readListCopy() {
        try (DurableFile copy = DurableFile.open(directory, LIST_COPY_NAME)) {
            byte[] statement = copy.readContent();
            copiedList = statement == null ? copiedList : new ServerList(statement);
        } catch (IOException error) {
            copiedList = null; // the next save replaces it
        }
        if (fallbackList == null && isListCopyLater()) {
            fallbackList = copiedList;
        }
    }

    private boolean isListCopyLater() {
        return copiedList != null && copiedList.isLaterThan(serverList);
    }

    private void writeListCopy() throws IOException {
        if (copiedList != null && Arrays.equals(copiedList.statement, serverList.statement)
                || fallbackList != null && isListCopyLater()) {
            return;
        }
        try (DurableFile copy = DurableFile.open(directory, LIST_COPY_NAME)) {
            copy.replaceContent(serverList.statement);
        }
        copiedList = serverList;
    }

    /** Returns the start of the decision_hash of a final result that was held, or null. */
    byte[] findHashPrefix(int roundNumber) {
        if (finalResult != null && roundNumber == lastFinalRound) {
            return finalResult.statement.decisionHash;
        }
        return roundNumber == 0 ? null : hashPrefixes.get(roundNumber);
    }

    boolean hasOtherHash(int roundNumber, byte[] decisionHash) {
        byte[] prefix = findHashPrefix(roundNumber);
        return prefix != null && !Arrays.equals(prefix, Arrays.copyOf(decisionHash, prefix.length));
    }

    /** Returns whether discardRounds would leave a last final round without any hash to compare. */
    boolean lacksHashBefore(int firstRound) {
        return lastFinalRound >= firstRound && hashPrefixes.headMap(firstRound).isEmpty();
    }

    /** Returns the held result that {@code result} contradicts, or null. */
    HeldResult findContradicted(Result result) {
        for (HeldResult held : new HeldResult[] {finalResult, decidedResult}) {
            if (held != null && result.contradicts(held.statement)) {
                return held;
            }
        }
        return null;
    }

    void addResult(HeldResult result) {
        int roundNumber = result.statement.roundNumber;
        if (receipt != null && roundNumber == lastFinalRound + 1) {
            uncheckedReceipts.add(new UncheckedReceipt(receipt, result.certificate));
            if (uncheckedReceipts.size() > MAX_UNCHECKED_COUNT) {
                uncheckedReceipts.remove(0);
            }
        }
        discardOpenRound();
        if (result.statement.isFinal()) {
            archiveFinalResult();
            finalResult = result;
            lastFinalRound = roundNumber;
            hasUndeliveredLabels = HeldResult.hasLabels(result);
        } else {
            decidedResult = result;
        }
    }

    private void archiveFinalResult() {
        if (lastFinalRound == 0) {
            hashPrefixes.put(0, new byte[HASH_PREFIX_SIZE]);
        } else if (finalResult != null) {
            byte[] decisionHash = finalResult.statement.decisionHash;
            hashPrefixes.put(lastFinalRound, Arrays.copyOf(decisionHash, HASH_PREFIX_SIZE));
        }
        if (hashPrefixes.size() > MAX_HASH_COUNT) {
            hashPrefixes.pollFirstEntry();
        }
    }

    /** Everything that belongs to a chain ends here. */
    void discardRounds(int firstRound) throws FormatException {
        hashPrefixes.tailMap(firstRound).clear();
        if (contradiction != null && decodeResult(contradiction).roundNumber >= firstRound) {
            contradiction = null;
        }
        for (UncheckedReceipt unchecked : new ArrayList<>(uncheckedReceipts)) {
            if (decodeResult(unchecked.result).roundNumber >= firstRound) {
                uncheckedReceipts.remove(unchecked);
            }
        }
        if (lastFinalRound >= firstRound - 1) {
            discardOpenRound();
        }
        if (lastFinalRound >= firstRound) {
            lastFinalRound = hashPrefixes.isEmpty() ? firstRound - 1 : hashPrefixes.lastKey();
            finalResult = null;
            hasUndeliveredLabels = false;
        }
    }

    List<byte[]> copyViolation() {
        List<byte[]> certificates = new ArrayList<>(violation);
        certificates.replaceAll(byte[]::clone);
        return certificates;
    }

    /** Forgets what belongs to the phone's index, which a new key changes. */
    void discardVoter() {
        isRegistered = isConfirmed = false;
        votePayload = receipt = null;
        voteTask = null;
        uncheckedReceipts.clear();
    }

    private void discardOpenRound() {
        decidedResult = null;
        isConfirmed = false;
        votePayload = receipt = downloadDigest = downloadPrefix = null;
        voteTask = null;
    }

    static Result decodeResult(byte[] certificate) throws FormatException {
        return new Result(new Signed(certificate).statement);
    }

    static Receipt decodeReceipt(byte[] certificate) throws FormatException {
        return new Receipt(new Signed(certificate).statement);
    }

    /** Returns once the state is fsynced. */
    void save() throws IOException {
        byte[] content = encodeFields(true);
        file.replaceContent(content);
        updateStateCopy(content);
        writeTicketCopy();
        writeListCopy();
    }

    /** Without {@code hasVectors}, it omits the labels, the vote and the download. */
    private byte[] encodeFields(boolean hasVectors) {
        RecordWriter writer = new RecordWriter().writeInteger(FORMAT_VERSION);
        writer.writeInteger(lastFinalRound);
        boolean isUndelivered = hasVectors && hasUndeliveredLabels;
        for (boolean flag : new boolean[] {isRegistered, isUndelivered, isConfirmed}) {
            writer.writeByte(flag ? 1 : 0);
        }
        for (HeldResult held : new HeldResult[] {finalResult, decidedResult}) {
            writeOptional(writer, held == null ? null : held.certificate);
            writeOptional(writer, held == null ? null : hasVectors ? held.payload : new byte[0]);
        }
        writeOptional(writer, serverList.statement, ticket);
        byte[] task = voteTask == null ? null : voteTask.encode();
        // Release 0.3.0 had its unchecked receipt in the two null fields.
        byte[][] fields = {votePayload, task, receipt, null, null, downloadDigest, downloadPrefix};
        writeOptional(writer, hasVectors ? fields : new byte[fields.length][]);
        writeOptional(writer, contradiction);
        writer.writeByte(violation.size());
        writeOptional(writer, violation.toArray(new byte[0][]));
        writer.writeInteger(hashPrefixes.size());
        for (Map.Entry<Integer, byte[]> entry : hashPrefixes.entrySet()) {
            writer.writeInteger(entry.getKey()).writeBytes(entry.getValue());
        }
        writer.writeByte(isTicketRefused ? 1 : 0);
        byte[] fallbackStatement = fallbackList == null ? null : fallbackList.statement;
        writeOptional(writer, fallbackStatement);
        writer.writeByte(uncheckedReceipts.size());
        for (UncheckedReceipt unchecked : uncheckedReceipts) {
            writeOptional(writer, unchecked.receipt, unchecked.result);
        }
        writer.writeByte(mayHaveVoted ? 1 : 0);
        return writer.toBytes();
    }

    private void decodeFields(RecordReader reader) throws FormatException {
        reader.readInteger("the state's format version", FORMAT_VERSION, FORMAT_VERSION);
        lastFinalRound = reader.readIndex("lastFinalRound");
        isRegistered = reader.readFlag();
        hasUndeliveredLabels = reader.readFlag();
        isConfirmed = reader.readFlag();
        finalResult = readHeldResult(reader);
        decidedResult = readHeldResult(reader);
        serverList = new ServerList(readOptional(reader));
        ticket = readOptional(reader);
        votePayload = readOptional(reader);
        byte[] task = readOptional(reader);
        voteTask = task == null ? null : Task.decode(task);
        receipt = readOptional(reader);
        readUncheckedReceipt(reader);
        downloadDigest = readOptional(reader);
        downloadPrefix = readOptional(reader);
        contradiction = readOptional(reader);
        for (int count = reader.readByte(); count > 0; count--) {
            violation.add(readOptional(reader));
        }
        int hashCount = reader.countRemaining() > 0 ? reader.readIndex("the number of hashes") : 0;
        for (; hashCount > 0; hashCount--) {
            hashPrefixes.put(reader.readIndex("a round"), reader.readBytes(HASH_PREFIX_SIZE));
        }
        if (reader.countRemaining() > 0) {
            isTicketRefused = reader.readFlag();
            byte[] fallbackStatement = readOptional(reader);
            fallbackList = fallbackStatement == null ? null : new ServerList(fallbackStatement);
            for (int count = reader.readByte(); count > 0; count--) {
                readUncheckedReceipt(reader);
            }
            mayHaveVoted = reader.countRemaining() > 0 && reader.readFlag();
        }
    }

    private void readUncheckedReceipt(RecordReader reader) throws FormatException {
        UncheckedReceipt unchecked =
                new UncheckedReceipt(readOptional(reader), readOptional(reader));
        if (unchecked.receipt != null) {
            uncheckedReceipts.add(unchecked);
        }
    }

    private static HeldResult readHeldResult(RecordReader reader) throws FormatException {
        byte[] certificate = readOptional(reader);
        byte[] payload = readOptional(reader);
        return certificate == null ? null : new HeldResult(certificate, payload);
    }

    private static void writeOptional(RecordWriter writer, byte[]... values) {
        for (byte[] value : values) {
            writer.writeByte(value == null ? 0 : 1);
            if (value != null) {
                writer.writeInteger(value.length).writeBytes(value);
            }
        }
    }

    private static byte[] readOptional(RecordReader reader) throws FormatException {
        return reader.readFlag() ? reader.readBytes(reader.readIndex("a field's size")) : null;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
