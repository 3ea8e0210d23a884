package org.tallynet.keyboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Checks the keyboard against the test vectors in the directory of its argument, and prints the
 * number of checks.
 */
public final class KeyboardVectors {
    private final Path directory;
    private final Map<String, List<String>> segments = new HashMap<>();
    private final WordSegmenter segmenter =
            text -> segments.getOrDefault(text, Collections.singletonList(text));
    private int checkCount;

    private KeyboardVectors(Path directory) throws IOException {
        this.directory = directory;
        for (Map<String, String> item : readCases("segments.txt")) {
            segments.put(item.get("case"), splitList(item.get("segments")));
        }
    }

    public static void main(String[] arguments) throws IOException {
        KeyboardVectors vectors = new KeyboardVectors(Paths.get(arguments[0]));
        vectors.checkWords();
        vectors.checkRepeatedChunks();
        vectors.checkPrefixes();
        vectors.checkRounds();
        vectors.checkRefusals();
        System.out.println(vectors.checkCount);
    }

    private void checkWords() throws IOException {
        for (Map<String, String> item : readCases("words.txt")) {
            List<TypedWord> words = Words.splitMessage(item.get("line"), segmenter);
            checkField(item, "keys", words, word -> word.key);
            checkField(item, "forms", words, word -> word.form);
            checkField(item, "is_plain", words, word -> word.isPlain ? "1" : "0");
            checkField(item, "has_forced_case", words, word -> word.hasForcedCase ? "1" : "0");
        }
        List<TypedWord> words = Words.splitMessage("(It's a week-end!)", WordSegmenter.PLATFORM);
        checkField(Collections.singletonMap("keys", "it's a week-end"), "keys", words,
                word -> word.key);
    }

    /** A chunk is segmented once at the start of a sentence, and once elsewhere. */
    private void checkRepeatedChunks() {
        List<String> segmented = new ArrayList<>();
        Words.Splitter splitter = new Words.Splitter(text -> {
            segmented.add(text);
            return WordSegmenter.PLATFORM.splitText(text);
        });
        splitter.splitMessage("go go go.");
        List<TypedWord> words = splitter.splitMessage("go go. go go");
        checkField(Collections.singletonMap("has_forced_case", "1 0 1 0"), "has_forced_case", words,
                word -> word.hasForcedCase ? "1" : "0");
        checkField(Collections.singletonMap("texts", "go go go."), "texts", segmented, t -> t);
    }

    private void checkPrefixes() throws IOException {
        for (Map<String, String> item : readCases("prefixes.txt")) {
            List<String> words = splitList(item.get("words"));
            Prefix prefix = Prefix.parseText(item.get("case"));
            words.removeIf(word -> !prefix.matchWord(word));
            checkField(item, "matches", words, word -> word);
        }
    }

    /** The keyboard is restored from its state before each round. */
    private void checkRounds() throws IOException {
        KeyboardTask task =
                KeyboardTask.decodeFile(Files.readAllBytes(directory.resolve("shared.task")));
        List<String> messages = Files.readAllLines(directory.resolve("messages.txt"), UTF_8);
        Keyboard keyboard = new Keyboard(task, segmenter);
        for (Map<String, String> item : readCases("rounds.txt")) {
            keyboard = Keyboard.decodeState(task, segmenter, keyboard.encodeState());
            keyboard.setMessages(messages);
            int round = Integer.parseInt(item.get("case"));
            int[] vote = keyboard.createVote(round, task.getProbeCount());
            checkField(item, "vote", Arrays.stream(vote).boxed().collect(Collectors.toList()),
                    String::valueOf);
            int[] values = parseVector(item.get("exponents"));
            byte[] exponents = new byte[values.length];
            for (int probe = 0; probe < values.length; probe++)
                exponents[probe] = (byte) values[probe];
            keyboard.learnRound(round, parseVector(item.get("labels")), exponents);
            for (int index = 0; item.containsKey("queries." + index + ".words"); index++) {
                String name = "queries." + index + ".";
                List<String> words = keyboard.suggestWords(
                        item.get(name + "message"), item.get(name + "prefix"), 3);
                checkField(item, name + "words", words, word -> word);
            }
        }
        keyboard.discardRounds(keyboard.getLastRound());
        checkField(Collections.singletonMap("words", "London"), "words",
                keyboard.suggestWords("", "lo", 3), word -> word);
    }

    private void checkRefusals() throws IOException {
        byte[] file = Files.readAllBytes(directory.resolve("shared.task"));
        KeyboardTask task = KeyboardTask.decodeFile(file);
        Keyboard keyboard = new Keyboard(task, segmenter);
        int[] labels = new int[task.getProbeCount()];
        byte[] state = keyboard.encodeState();
        state[state.length - 6] ^= 1;
        file[file.length / 2] ^= 1;
        checkRefusal("does not match its digest", () -> KeyboardTask.decodeFile(file));
        checkRefusal(
                "not a keyboard task", () -> KeyboardTask.decodeFile("see you".getBytes(UTF_8)));
        checkRefusal("not a keyboard task", () -> KeyboardTask.decodeFile(new byte[0]));
        checkRefusal("Corrupt", () -> Keyboard.decodeState(task, segmenter, state));
        checkRefusal("round is 0", () -> keyboard.learnRound(0, labels, new byte[labels.length]));
        checkRefusal("expected at least", () -> keyboard.learnRound(1, new int[1], new byte[1]));
        checkRefusal("probeCount is 1", () -> keyboard.createVote(1, 1));
    }

    private interface Action {
        void runAction() throws IOException;
    }

    private void checkRefusal(String message, Action action) {
        try {
            action.runAction();
        } catch (IllegalArgumentException | IOException error) {
            if (!error.getMessage().contains(message)) throw new AssertionError(message, error);
            checkCount++;
            return;
        }
        throw new AssertionError("expected a refusal with: " + message);
    }

    private <T> void checkField(
            Map<String, String> item, String name, List<T> values, Function<T, String> format) {
        String actual = values.stream().map(format).collect(Collectors.joining(" "));
        if (!actual.equals(item.get(name))) {
            throw new AssertionError("case " + item.get("case") + ": " + name + " is " + actual
                    + "; expected " + item.get(name));
        }
        checkCount++;
    }

    private List<Map<String, String>> readCases(String name) throws IOException {
        List<Map<String, String>> cases = new ArrayList<>();
        for (String line : Files.readAllLines(directory.resolve(name), UTF_8)) {
            String[] parts = line.split(" = ?", 2);
            if (parts[0].equals("case")) cases.add(new HashMap<>());
            if (parts.length == 2) cases.get(cases.size() - 1).put(parts[0], parts[1]);
        }
        return cases;
    }

    private static List<String> splitList(String text) {
        return new ArrayList<>(Arrays.asList(text.split(" ")));
    }

    private static int[] parseVector(String text) {
        return splitList(text).stream().mapToInt(Integer::parseInt).toArray();
    }
}
