package org.tallynet.voter;

/** The certified labels of a final round. */
public final class Labels {
    public final int roundNumber;
    public final Task task;
    public final int participantCount;
    public final int registeredCount;

    /** One class for each probe, or -1 where there is no label. */
    public final int[] classes;

    /**
     * For each probe, floor(log2(its label's votes / the network's minimum)), or -1 where there is
     * no label. Null unless the network has a {@code --minimum-label-votes} above 1.
     */
    public final byte[] countExponents;

    Labels(Records.Result result, PayloadCodec.Content content) {
        roundNumber = result.roundNumber;
        task = result.task;
        participantCount = result.participantCount;
        registeredCount = result.registeredCount;
        classes = content.vector;
        countExponents = content.exponents;
    }
}
