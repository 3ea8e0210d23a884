package org.tallynet.voter;

import java.io.IOException;

/** Bytes that violate the voter protocol, or a certificate that fails a check. */
public final class FormatException extends IOException {
    private static final long serialVersionUID = 1;

    FormatException(String message) {
        super(message);
    }

    static void require(boolean condition, String message) throws FormatException {
        if (!condition) {
            throw new FormatException(message);
        }
    }
}
