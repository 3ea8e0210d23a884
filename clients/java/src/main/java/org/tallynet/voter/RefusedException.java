package org.tallynet.voter;

import java.io.IOException;

/** Two servers, or the only one, have refused a request that a retry will not change. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    /** The error code of docs/voter-protocol.md, such as {@code revoked} or {@code wrong_task}. */
    public final String code;

    RefusedException(ServerFailure failure) {
        super(failure.getMessage());
        code = failure.code;
    }
}
