package org.tallynet.keyboard;

import java.util.Arrays;

/** Counts, sorted by key. A key is the 42-bit hash of a context, then 21 bits of a word. */
final class NgramTable {
    static final int ABSENT = -1;
    static final int WORD_BITS = 21;
    static final int WORD_MASK = (1 << WORD_BITS) - 1;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    final long[] keys;
    final float[] counts;

    NgramTable(long[] keys, float[] counts) {
        this.keys = keys;
        this.counts = counts;
    }

    /** Counts each word that has {@code order} tokens of its message before it. */
    static NgramTable countTokens(int order, int[] tokens, float discount) {
        long[] keys = new long[tokens.length];
        int keyCount = 0;
        for (int position = 0, start = 0; position < tokens.length; position++) {
            if (tokens[position] == KeyboardTask.START_CLASS) {
                start = position;
            } else if (position - order >= start) {
                long hash = hashContext(tokens, position - order, position);
                keys[keyCount++] = hash << WORD_BITS | tokens[position];
            }
        }
        Arrays.sort(keys, 0, keyCount);
        float[] counts = new float[keyCount];
        int size = 0;
        for (int first = 0, stop = 0; first < keyCount; first = stop) {
            while (stop < keyCount && keys[stop] == keys[first]) stop++;
            keys[size] = keys[first];
            counts[size++] = stop - first - discount;
        }
        return new NgramTable(Arrays.copyOf(keys, size), Arrays.copyOf(counts, size));
    }

    /** Leading {@code ABSENT} tokens do not change the result. */
    static long hashContext(int[] tokens, int start, int stop) {
        long state = 0;
        for (int index = start; index < stop; index++) {
            state = (state + tokens[index] - ABSENT) * MULTIPLIER;
            state ^= state >>> 29;
        }
        return state * MULTIPLIER >>> WORD_BITS + 1;
    }

    static long hashContext(int[] context) {
        return hashContext(context, 0, context.length);
    }

    /** Returns the {@code order} tokens before {@code position}, padded to {@code width}. */
    static int[] selectContext(int[] tokens, int position, int order, int width) {
        int[] context = new int[width];
        Arrays.fill(context, ABSENT);
        for (int distance = 1; distance <= order; distance++) {
            context[width - distance] = tokens[position - distance];
            if (tokens[position - distance] == KeyboardTask.START_CLASS) break;
        }
        return context;
    }

    static int countContextWords(int[] context) {
        int count = 0;
        for (int token : context) count += token == ABSENT ? 0 : 1;
        return count;
    }

    /** Returns the number of {@code sortedValues} that are below {@code value}. */
    static int countLowerValues(long[] sortedValues, long value) {
        int low = 0;
        for (int high = sortedValues.length; low < high;) {
            int middle = (low + high) >>> 1;
            if (sortedValues[middle] < value)
                low = middle + 1;
            else
                high = middle;
        }
        return low;
    }

    int findStart(long contextHash) {
        return countLowerValues(keys, contextHash << WORD_BITS);
    }

    int findStop(long contextHash) {
        return countLowerValues(keys, contextHash << WORD_BITS | WORD_MASK);
    }

    int getWord(int entry) {
        return (int) keys[entry] & WORD_MASK;
    }
}
