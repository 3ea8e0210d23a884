package org.tallynet.keyboard;

import java.io.File;
import java.io.IOException;
import org.tallynet.voter.Application;
import org.tallynet.voter.DurableFile;
import org.tallynet.voter.Labels;

/** Connects a {@link Keyboard} to the visits of a phone, and stores it in {@code directory}. */
public abstract class KeyboardApplication implements Application {
    private static final String STATE_NAME = "keyboard";

    private final File directory;
    private final KeyboardTask task;
    private final int probeCount;
    private Keyboard keyboard; // null unless it equals the stored state

    /** {@code probeCount} is that of the network. */
    protected KeyboardApplication(File directory, KeyboardTask task, int probeCount) {
        this.directory = directory;
        this.task = task;
        this.probeCount = probeCount;
    }

    /** Returns the user's messages, the oldest first. */
    protected abstract Iterable<String> readMessages() throws IOException;

    /** Returns a separate copy of the stored keyboard, with the messages, for suggestions. */
    public Keyboard loadKeyboard() throws IOException {
        Keyboard copy = readKeyboard();
        copy.setMessages(readMessages());
        return copy;
    }

    @Override
    public void acceptLabels(Labels labels) throws IOException {
        if (!labels.task.taskDigest.equals(task.getDigest())) {
            throw new IOException("round " + labels.roundNumber + " has the task digest '"
                    + labels.task.taskDigest + "'; expected " + task.getDigest());
        }
        Keyboard changed = takeKeyboard();
        if (labels.roundNumber > changed.getLastRound()) { // a call can be repeated
            changed.learnRound(labels.roundNumber, labels.classes, labels.countExponents);
        }
        storeKeyboard(changed);
    }

    @Override
    public int[] computeVote(int roundNumber) throws IOException {
        Keyboard changed = takeKeyboard();
        changed.setMessages(readMessages());
        int[] vote = changed.createVote(roundNumber, probeCount);
        storeKeyboard(changed);
        return vote;
    }

    @Override
    public int getMinimumLabelVotes() {
        return task.minimumLabelVotes;
    }

    @Override
    public void discardRounds(int firstRound) throws IOException {
        Keyboard changed = takeKeyboard();
        changed.discardRounds(firstRound);
        storeKeyboard(changed);
    }

    /** After an exception, the next call reads the stored state again. */
    private Keyboard takeKeyboard() throws IOException {
        Keyboard taken = keyboard == null ? readKeyboard() : keyboard;
        keyboard = null;
        return taken;
    }

    private Keyboard readKeyboard() throws IOException {
        byte[] state;
        synchronized (KeyboardApplication.class) { // the file refuses a second thread
            try (DurableFile file = DurableFile.open(directory, STATE_NAME)) {
                state = file.readContent();
            }
        }
        return state == null ? new Keyboard(task, WordSegmenter.PLATFORM)
                             : Keyboard.decodeState(task, WordSegmenter.PLATFORM, state);
    }

    private void storeKeyboard(Keyboard changed) throws IOException {
        byte[] state = changed.encodeState();
        synchronized (KeyboardApplication.class) {
            try (DurableFile file = DurableFile.open(directory, STATE_NAME)) {
                file.replaceContent(state);
            }
        }
        keyboard = changed;
    }
}
