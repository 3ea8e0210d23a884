package org.tallynet.keyboard;

/** A word as it was typed. Its key is what it is counted and looked up by. */
final class TypedWord {
    final String key;
    final String form;
    final boolean isPlain; // no part of a password, an address or a link
    final boolean hasForcedCase; // at the start of a sentence, or in a message in capitals

    TypedWord(String key, String form, boolean isPlain, boolean hasForcedCase) {
        this.key = key;
        this.form = form;
        this.isPlain = isPlain;
        this.hasForcedCase = hasForcedCase;
    }
}
