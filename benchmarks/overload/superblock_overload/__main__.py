"""Runs one case, and exits with 1 if the checker finds a violation or an event misses a target."""

import os
import signal
import sys
import tempfile
from contextlib import ExitStack, chdir

from .cases import CASES
from .events import EVENT_NAMES
from .network import Network
from .options import parse_options

options = parse_options(list(CASES), EVENT_NAMES)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
with ExitStack() as stack:
    if options.output_directory:
        options.output_directory.mkdir(parents=True)
    directory = options.output_directory or stack.enter_context(tempfile.TemporaryDirectory(prefix="overload-"))
    stack.enter_context(chdir(directory))
    network = Network(options, stack)
    os.sched_setaffinity(0, network.client_cores)
    network.start_nodes()
    sys.exit(int(CASES[options.case](network) > 0))
