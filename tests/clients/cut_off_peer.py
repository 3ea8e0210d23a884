"""`tallynet` in a process whose outbound connections fail, as behind a firewall."""

import errno
import sys

from tallynet.cli.main import main


def refuse_connection(event, _):
    if event == "socket.connect":
        raise OSError(errno.ENETUNREACH, "the test has cut this process off")


if __name__ == "__main__":
    sys.addaudithook(refuse_connection)
    main()
