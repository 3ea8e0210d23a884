package org.tallynet.keyboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The trie that elects words outside the vocabulary. A path has one char for each edge. */
final class Spelling {
    static final int EPOCH_ROUND_COUNT = 100;
    private static final int MAXIMUM_SYMBOL_COUNT = 40;
    private static final int MAXIMUM_PREFIX_COUNT = 1 << 16;
    private static final int BYTE_COUNT = 256;
    private static final long ROTATION_MULTIPLIER = 7919;

    private final int probeCount;
    private final int[] alphabet;
    private final Map<Integer, Integer> symbols = new HashMap<>();
    private final int edgeCount;
    private final int capacity;

    Spelling(int classCount, int probeCount, String alphabet) {
        this.probeCount = probeCount;
        this.alphabet = alphabet.codePoints().toArray();
        for (int letter : this.alphabet) symbols.put(letter, BYTE_COUNT + symbols.size());
        edgeCount = 2 * (BYTE_COUNT + this.alphabet.length);
        capacity = (int) Math.min((long) probeCount * classCount / edgeCount, MAXIMUM_PREFIX_COUNT);
    }

    /** Gives each probe to the first of {@code words} whose next edge belongs to it. */
    int[] createVote(int round, List<String> prefixes, List<String> words) {
        int[] vote = new int[probeCount];
        Arrays.fill(vote, KeyboardTask.ABSTAIN);
        Map<String, Integer> indices = new HashMap<>();
        for (int index = 0; index < Math.min(prefixes.size(), capacity); index++) {
            indices.put(prefixes.get(index), index);
        }
        for (String word : words) {
            String edges = encodeWord(word);
            int length = edges.length() - 1;
            while (length >= 0 && !indices.containsKey(edges.substring(0, length))) length--;
            if (length < 0) continue;
            long cell = (long) indices.get(edges.substring(0, length)) * edgeCount
                    + edges.charAt(length);
            long classIndex = cell / probeCount;
            int probe = (int) ((cell + computeRotation(round, classIndex)) % probeCount);
            if (vote[probe] == KeyboardTask.ABSTAIN) vote[probe] = (int) classIndex;
        }
        return vote;
    }

    /**
     * Adds the elected prefixes to {@code prefixes}, and returns each elected word's exponent.
     * {@code probes} maps each spelling probe to its index in {@code labels}.
     */
    Map<String, Integer> extendTrie(
            int round, List<String> prefixes, int[] probes, int[] labels, byte[] exponents) {
        List<Integer> elected = new ArrayList<>();
        String[] paths = new String[probeCount];
        for (int probe = 0; probe < probeCount; probe++) {
            long classIndex = labels[probes[probe]];
            long offset =
                    Math.floorMod(probe - computeRotation(round, classIndex), (long) probeCount);
            long cell = classIndex * probeCount + offset;
            if (classIndex != KeyboardTask.ABSTAIN && cell / edgeCount < prefixes.size()) {
                paths[probe] = prefixes.get((int) (cell / edgeCount)) + (char) (cell % edgeCount);
                elected.add(probe);
            }
        }
        elected.sort(Comparator.<Integer>comparingInt(probe -> paths[probe].length())
                        .thenComparingInt(probe -> exponents[probes[probe]]));
        Set<String> knownPrefixes = new HashSet<>(prefixes);
        Map<String, Integer> words = new LinkedHashMap<>();
        for (int probe : elected) {
            String path = paths[probe];
            if (path.length() > 1 && path.charAt(path.length() - 2) % 2 == 1) {
                words.putIfAbsent(decodeEdges(path), (int) exponents[probes[probe]]);
            } else if (!knownPrefixes.contains(path) && path.length() < MAXIMUM_SYMBOL_COUNT) {
                prefixes.add(path);
            }
        }
        int excessCount = prefixes.size() - Math.max(capacity, 1);
        if (excessCount > 0) prefixes.subList(1, 1 + excessCount).clear();
        return words;
    }

    private long computeRotation(int round, long classIndex) {
        return classIndex * (round * ROTATION_MULTIPLIER % probeCount);
    }

    private String encodeWord(String word) {
        StringBuilder edges = new StringBuilder();
        for (int letter : word.codePoints().toArray()) {
            if (symbols.containsKey(letter)) {
                edges.append((char) (2 * symbols.get(letter)));
            } else {
                for (byte value : encodeLetter(letter)) edges.append((char) (2 * (value & 0xff)));
            }
        }
        if (edges.length() < 2 || edges.length() > MAXIMUM_SYMBOL_COUNT) return "";
        edges.setCharAt(edges.length() - 2, (char) (edges.charAt(edges.length() - 2) + 1));
        return edges.toString();
    }

    private String decodeEdges(String edges) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        for (char edge : edges.toCharArray()) {
            int symbol = edge / 2;
            byte[] bytes = symbol < BYTE_COUNT ? new byte[] {(byte) symbol}
                                               : encodeLetter(alphabet[symbol - BYTE_COUNT]);
            content.write(bytes, 0, bytes.length);
        }
        return new String(content.toByteArray(), UTF_8);
    }

    private static byte[] encodeLetter(int letter) {
        return new String(Character.toChars(letter)).getBytes(UTF_8);
    }
}
