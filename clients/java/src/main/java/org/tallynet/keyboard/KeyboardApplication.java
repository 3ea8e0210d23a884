package org.tallynet.keyboard;

import java.io.File;
import java.io.IOException;
import java.util.logging.Logger;
import org.tallynet.voter.Application;
import org.tallynet.voter.DurableFile;
import org.tallynet.voter.Labels;
import org.tallynet.voter.Task;

/** Connects a {@link Keyboard} to the visits of a phone, and stores it in {@code directory}. */
public abstract class KeyboardApplication implements Application {
    private static final Logger LOGGER = Logger.getLogger("org.tallynet.keyboard");
    private static final String STATE_NAME = "keyboard";

    private final File directory;
    private final KeyboardTask shippedTask;
    private final TaskStore tasks;
    private KeyboardTask openTask;
    private int probeCount; // of the open round

    /** The keyboard begins with {@code task}, and follows the network to each published one. */
    protected KeyboardApplication(File directory, KeyboardTask task) {
        this.directory = directory;
        shippedTask = openTask = task;
        tasks = new TaskStore(directory, task);
        probeCount = task.getProbeCount();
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
        replaceMissingTask(labels.task.taskDigest);
        Keyboard changed = readKeyboard();
        if (labels.roundNumber > changed.getLastRound()) { // a call can be repeated
            if (hasTask(labels.task)) {
                changeTask(changed, tasks.readTask(labels.task.taskDigest));
                changed.learnRound(labels.roundNumber, labels.classes, labels.countExponents);
            } else {
                changed.skipRound(labels.roundNumber, labels.task.taskDigest);
            }
        }
        writeState(changed);
    }

    @Override
    public boolean hasTask(Task task) {
        return tasks.hasTask(task.taskDigest);
    }

    @Override
    public boolean isReadyForTask(Task task, int minimumLabelVotes) {
        try {
            KeyboardTask own = tasks.readTask(task.taskDigest);
            if (task.probeCount >= own.getProbeCount() && task.classCount >= own.classCount
                    && minimumLabelVotes >= own.minimumLabelVotes) {
                return true;
            }
            LOGGER.warning("the announced task has " + task + ", under minimum_label_votes "
                    + minimumLabelVotes + "; expected at least " + own.getProbeCount() + " probes, "
                    + own.classCount + " classes and " + own.minimumLabelVotes + " votes");
        } catch (IOException | OutOfMemoryError error) { // it must not cost the vote
            LOGGER.warning("cannot read the announced task: " + error);
        }
        return false;
    }

    @Override
    public boolean acceptsTaskFiles() {
        return true;
    }

    @Override
    public void acceptTaskFile(Task task, byte[] content) throws IOException {
        tasks.addFile(task.taskDigest, content);
    }

    @Override
    public void selectTask(Task task) throws IOException {
        openTask = tasks.readTask(task.taskDigest);
        probeCount = task.probeCount;
    }

    @Override
    public int[] computeVote(int roundNumber) throws IOException {
        replaceMissingTask(openTask.getDigest());
        Keyboard changed = readKeyboard();
        changeTask(changed, openTask);
        changed.setMessages(readMessages());
        int[] vote = changed.createVote(roundNumber, probeCount);
        writeState(changed);
        return vote;
    }

    @Override
    public int getMinimumLabelVotes() {
        return openTask.minimumLabelVotes;
    }

    @Override
    public void discardRounds(int firstRound) throws IOException {
        replaceMissingTask(shippedTask.getDigest());
        Keyboard changed = readKeyboard();
        changed.discardRounds(firstRound);
        writeState(changed);
    }

    private void changeTask(Keyboard changed, KeyboardTask task) throws IOException {
        if (changed.getTask().getDigest().equals(task.getDigest())) return;
        changed.changeTask(task);
        writeState(changed);
        tasks.deleteOtherFiles(task.getDigest());
    }

    /**
     * A visit fetches no task that the network has left, and the learned labels are classes of the
     * state's task. So a keyboard that has lost that file begins again.
     */
    private void replaceMissingTask(String nextDigest) throws IOException {
        byte[] state = readState();
        if (state == null) return;
        String digest = Keyboard.readTaskDigest(state);
        if (tasks.hasTask(digest) || digest.equals(nextDigest)) return;
        LOGGER.warning("the keyboard discards its labels, since it lacks their task " + digest);
        KeyboardTask task = tasks.hasTask(nextDigest) ? tasks.readTask(nextDigest) : shippedTask;
        writeState(Keyboard.restartState(task, WordSegmenter.PLATFORM, state));
    }

    private byte[] readState() throws IOException {
        synchronized (KeyboardApplication.class) { // the file refuses a second thread
            try (DurableFile file = DurableFile.open(directory, STATE_NAME)) {
                return file.readContent();
            } catch (DurableFile.DamagedException damage) {
                LOGGER.warning(damage.getMessage() + ", so the keyboard begins again");
                return null;
            }
        }
    }

    /** Nothing is cached, since another object or process may have visited in between. */
    private Keyboard readKeyboard() throws IOException {
        byte[] state = readState();
        if (state == null) return new Keyboard(shippedTask, WordSegmenter.PLATFORM);
        KeyboardTask task = tasks.readTask(Keyboard.readTaskDigest(state));
        return Keyboard.decodeState(task, WordSegmenter.PLATFORM, state);
    }

    private void writeState(Keyboard changed) throws IOException {
        tasks.storeTask(changed.getTask()); // an update of the application may ship another one
        byte[] state = changed.encodeState();
        synchronized (KeyboardApplication.class) {
            try (DurableFile file = DurableFile.open(directory, STATE_NAME)) {
                file.replaceContent(state);
            }
        }
    }
}
