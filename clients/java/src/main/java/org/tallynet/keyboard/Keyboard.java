package org.tallynet.keyboard;

import static org.tallynet.keyboard.KeyboardTask.ABSTAIN;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One phone's count model: it votes, learns the labels of final rounds, and suggests words.
 *
 * <p>docs/keyboard-format.md specifies what it computes. It is not thread-safe.
 */
public final class Keyboard {
    private static final int STATE_VERSION = 2;
    private static final int MINIMUM_HELD_OUT_TOKEN_COUNT = 50;
    private static final int MAXIMUM_HELD_OUT_TOKEN_COUNT = 2000;
    private static final int MAXIMUM_EXPONENT = 30;

    private KeyboardTask task;
    private final WordSegmenter segmenter;
    private LabelTable labelTable;
    private final HeldOutRule heldOutRule = new HeldOutRule();
    private PrivateText text;
    private Map<String, TypedWord> ownForms;
    private Predictor predictor; // null after a change of the text or the labels

    /**
     * Creates a keyboard without labels or messages. Android uses {@link WordSegmenter#PLATFORM}.
     */
    public Keyboard(KeyboardTask task, WordSegmenter segmenter) {
        this.task = task;
        this.segmenter = segmenter;
        labelTable = new LabelTable(task);
        setMessages(Collections.emptyList());
    }

    /**
     * Returns the keyboard of a result of {@link #encodeState}, without messages.
     *
     * @throws IOException if {@code state} is damaged, or of another task or a later release
     */
    public static Keyboard decodeState(KeyboardTask task, WordSegmenter segmenter, byte[] state)
            throws IOException {
        DataInputStream input = openState(state);
        String digest = input.readUTF();
        if (!digest.equals(task.getDigest())) {
            throw new IOException(
                    "state has task digest " + digest + "; expected " + task.getDigest());
        }
        Keyboard keyboard = new Keyboard(task, segmenter);
        keyboard.heldOutRule.readState(input);
        keyboard.labelTable.readState(input);
        return keyboard;
    }

    /** Begins again with {@code task}, and keeps only which messages {@code state} holds out. */
    static Keyboard restartState(KeyboardTask task, WordSegmenter segmenter, byte[] state)
            throws IOException {
        DataInputStream input = openState(state);
        input.readUTF();
        Keyboard keyboard = new Keyboard(task, segmenter);
        keyboard.heldOutRule.readState(input);
        return keyboard;
    }

    /** Returns the digest of the task that {@link #decodeState} needs for {@code state}. */
    public static String readTaskDigest(byte[] state) throws IOException {
        return openState(state).readUTF();
    }

    private static DataInputStream openState(byte[] state) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (GZIPInputStream stream = new GZIPInputStream(new ByteArrayInputStream(state))) {
            byte[] buffer = new byte[1 << 16]; // reading to the end checks the CRC
            for (int size; (size = stream.read(buffer)) > 0;) content.write(buffer, 0, size);
        }
        DataInputStream input =
                new DataInputStream(new ByteArrayInputStream(content.toByteArray()));
        int version = input.readInt();
        if (version != STATE_VERSION) {
            throw new IOException("state has version " + version + "; expected " + STATE_VERSION);
        }
        return input;
    }

    /**
     * Store it after {@link #learnRound}, and after {@link #createVote} before sending the vote.
     */
    public byte[] encodeState() {
        ByteArrayOutputStream state = new ByteArrayOutputStream();
        try (DataOutputStream output = new DataOutputStream(
                     new BufferedOutputStream(new GZIPOutputStream(state)))) {
            output.writeInt(STATE_VERSION);
            output.writeUTF(task.getDigest());
            heldOutRule.writeState(output);
            labelTable.writeState(output);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return state.toByteArray();
    }

    public KeyboardTask getTask() {
        return task;
    }

    /**
     * Continues with {@code next}. It keeps the elected words, and the labels whose word and
     * context remain. Call {@link #setMessages} afterwards.
     */
    public void changeTask(KeyboardTask next) {
        labelTable = labelTable.convertToTask(next);
        task = next;
        setMessages(Collections.emptyList());
    }

    /** Passes over a final round of a task that the keyboard neither has nor gets later. */
    public void skipRound(int round) {
        skipRound(round, "");
    }

    /** Passes over a final round of the task {@code taskDigest}, unless it has a later round. */
    public void skipRound(int round, String taskDigest) {
        if (round > getLastRound()) labelTable.skipRound(round, taskDigest);
    }

    /** Replaces the private text. The oldest message comes first. */
    public void setMessages(Iterable<String> messages) {
        text = PrivateText.encodeLines(task, messages, segmenter);
        ownForms = text.selectForms(false);
        predictor = null;
    }

    /** Returns the last round that was learned; 0 at first. */
    public int getLastRound() {
        return labelTable.lastRound;
    }

    /**
     * Learns a final round. After a gap, it cannot read the probes that depend on the missing
     * labels.
     *
     * @param exponents the count exponents, or null if the network has none
     */
    public void learnRound(int round, int[] labels, byte[] exponents) {
        if (round <= getLastRound()) {
            throw new IllegalArgumentException(
                    "round is " + round + "; expected above " + getLastRound());
        }
        exponents = exponents == null ? new byte[labels.length] : exponents;
        checkProbeCount(
                "the length of labels or exponents", Math.min(labels.length, exponents.length));
        for (int probe = 0; probe < task.getProbeCount(); probe++) {
            boolean isValid = labels[probe] >= 0 && exponents[probe] >= 0
                    && exponents[probe] <= MAXIMUM_EXPONENT;
            if (!isValid && labels[probe] != ABSTAIN) {
                throw new IllegalArgumentException("probe " + probe + " has the label "
                        + labels[probe] + " and the exponent " + exponents[probe]);
            }
        }
        labelTable.addRound(round, labels, exponents, segmenter);
        predictor = null;
    }

    /** The table cannot tell its rounds apart, so it forgets all labels if it has one of these. */
    public void discardRounds(int firstRound) {
        if (firstRound <= getLastRound()) {
            labelTable = new LabelTable(task);
            predictor = null;
        }
    }

    /**
     * Returns a vote. Unless {@code round} follows {@link #getLastRound}, it abstains on the probes
     * that depend on the missing labels.
     *
     * @param probeCount that of the network; the vote abstains on the probes of a bridge
     */
    public int[] createVote(int round, int probeCount) {
        checkProbeCount("probeCount", probeCount);
        List<List<TypedWord>> trainingMessages = new ArrayList<>();
        List<List<TypedWord>> heldOutMessages = new ArrayList<>();
        heldOutRule.splitMessages(text, trainingMessages, heldOutMessages);
        PrivateText training = text.selectMessages(trainingMessages);
        int[] vote = new int[probeCount];
        Arrays.fill(vote, ABSTAIN);
        voteOnContexts(labelTable.selectProbes(round), training, vote);
        List<String> spellings = training.listSpellings(task.classCount);
        spellings.removeIf(labelTable.spellingVotes::containsKey);
        int[] edges = task.spelling.createVote(round, labelTable.selectTrie(round), spellings);
        for (int probe = 0; probe < edges.length; probe++)
            vote[task.spellingProbes[probe]] = edges[probe];
        reportAccuracy(training, text.selectMessages(heldOutMessages).tokens, vote);
        return vote;
    }

    /**
     * Returns the likeliest words after {@code message} that complete {@code prefix}, best first.
     */
    public List<String> suggestWords(String message, String prefix, int wordCount) {
        if (predictor == null) predictor = new Predictor(task, text, labelTable);
        List<TypedWord> words = Words.splitMessage(message, segmenter);
        int[] tokens = new int[words.size() + 1];
        // A word that the text lacks has no private context, and is unknown to the other tables.
        Arrays.setAll(tokens,
                index
                -> index == 0 ? KeyboardTask.START_CLASS
                              : text.tokensByKey.getOrDefault(
                                        words.get(index - 1).key, NgramTable.WORD_MASK));
        double[] probabilities = predictor.computeProbabilities(tokens, tokens.length);
        Prefix parsed = Prefix.parseText(prefix);
        PriorityQueue<Integer> best = new PriorityQueue<>( // its head is the worst
                Comparator.<Integer>comparingDouble(token -> probabilities[token])
                        .thenComparing(Comparator.reverseOrder()));
        for (int token = 0; token < probabilities.length && wordCount > 0; token++) {
            double threshold = best.size() < wordCount ? 0 : probabilities[best.peek()];
            if (probabilities[token] > threshold && parsed.matchWord(predictor.words.get(token))) {
                best.add(token);
                if (best.size() > wordCount) best.poll();
            }
        }
        List<String> forms = new ArrayList<>();
        while (!best.isEmpty()) forms.add(selectForm(best.poll()));
        Collections.reverse(forms);
        return forms;
    }

    private String selectForm(int token) {
        String key = predictor.words.get(token);
        TypedWord own = ownForms.get(key);
        String shared = token >= task.classCount ? predictor.electedForms.get(key)
                : task.forms.containsKey(key)    ? (String) task.forms.get(key)
                                                 : key;
        boolean isOwnForced = own != null && own.hasForcedCase && !Words.isLowerCase(own.form);
        return own == null || (isOwnForced && shared != null) ? shared : own.form;
    }

    /**
     * Each probe gets the word that was typed most often after its context; the lowest on a tie.
     */
    private void voteOnContexts(Probes probes, PrivateText training, int[] vote) {
        int[] classes = Arrays.stream(training.tokens).map(task::maskPrivateWord).toArray();
        NgramTable[] tables = new NgramTable[Schedule.MAXIMUM_ORDER];
        Arrays.setAll(tables, index -> NgramTable.countTokens(index + 1, classes, 0));
        long[] bestScores = new long[task.contextProbes.length];
        // Contexts that share a probe may tie with the same word. The shorter, then the earlier
        // wins.
        for (int order = 1; order <= tables.length; order++) {
            NgramTable table = tables[order - 1];
            for (int index = 0; index < probes.contexts.size(); index++) {
                int[] context = probes.contexts.get(index).tokens;
                if (NgramTable.countContextWords(context) != order) continue;
                long hash = NgramTable.hashContext(context);
                for (int entry = table.findStart(hash), stop = table.findStop(hash); entry < stop;
                        entry++) {
                    long cell = probes.findCell(index, table.getWord(entry));
                    long score = ((long) table.counts[entry] << NgramTable.WORD_BITS)
                            - table.getWord(entry);
                    int probe = (int) (cell / task.classCount);
                    if (cell >= 0 && score > bestScores[probe]) {
                        bestScores[probe] = score;
                        vote[task.contextProbes[probe]] = (int) (cell % task.classCount);
                    }
                }
            }
        }
    }

    private void reportAccuracy(PrivateText training, int[] heldOut, int[] vote) {
        if (task.accuracyProbeCount == 0 || getLastRound() == 0) return;
        if (heldOut.length < MINIMUM_HELD_OUT_TOKEN_COUNT) return;
        int start = Math.max(heldOut.length - MAXIMUM_HELD_OUT_TOKEN_COUNT, 0);
        while (heldOut[start] != KeyboardTask.START_CLASS) start++;
        int[] scored = Arrays.copyOfRange(heldOut, start, heldOut.length);
        int probe = task.getProbeCount() - task.accuracyProbeCount;
        for (LabelTable labels : Arrays.asList(labelTable, new LabelTable(task))) {
            for (double fraction : new Predictor(task, training, labels).measureAccuracy(scored)) {
                vote[probe++] = (int) (fraction * (task.classCount - 1) + 0.5);
            }
        }
    }

    private void checkProbeCount(String name, int probeCount) {
        if (probeCount < task.getProbeCount()) {
            throw new IllegalArgumentException(
                    name + " is " + probeCount + "; expected at least " + task.getProbeCount());
        }
    }
}
