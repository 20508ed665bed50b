"""What the scripts share. The harness supplies the folder and the network, and cleans up."""

from .commands import (
    CONTROL,
    GRANO,
    PROBE,
    bug,
    call,
    drop_packets,
    grano,
    javascript,
    must,
    run,
    shell,
    soon,
)
from .nodes import Node, fleet, lone, new_address, start_all

__all__ = [
    "CONTROL",
    "GRANO",
    "PROBE",
    "Node",
    "bug",
    "call",
    "drop_packets",
    "fleet",
    "grano",
    "javascript",
    "lone",
    "must",
    "new_address",
    "run",
    "shell",
    "soon",
    "start_all",
]
