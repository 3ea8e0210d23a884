package org.tallynet.voter;

import java.util.Arrays;

/** A verified result, with its labels as a payload without a base. */
final class HeldResult {
    final byte[] certificate;
    final Records.Result statement;
    final byte[] payload;

    HeldResult(byte[] certificate, byte[] payload) throws FormatException {
        this.certificate = certificate;
        this.payload = payload;
        statement = new Records.Result(new Signed(certificate).statement);
    }

    /** Returns false for null, and for a result whose labels the servers have lost. */
    static boolean hasLabels(HeldResult held) {
        return held != null && held.payload.length > 0;
    }

    PayloadCodec.Content decodeLabels() throws FormatException {
        return decodeLabels(statement, payload, null);
    }

    /** Decodes {@code payload}, and checks it against the digests of {@code result}. */
    static PayloadCodec.Content decodeLabels(Records.Result result, byte[] payload, int[] base)
            throws FormatException {
        boolean hasExponents = !Records.isZero(result.exponentsDigest);
        PayloadCodec.Content labels =
                PayloadCodec.decodePayload(result.task, payload, base, hasExponents);
        FormatException.require(
                Arrays.equals(Crypto.computeVectorDigest(labels.vector), result.labelsDigest),
                "the labels do not match labels_digest");
        FormatException.require(
                !hasExponents
                        || Arrays.equals(
                                Crypto.computeHash(labels.exponents), result.exponentsDigest),
                "the exponents do not match exponents_digest");
        return labels;
    }
}
