"""Joins and removals on their way to the proposer."""

from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.messages.base import AttemptMessage, Message


class JoinRequest(Message, tag=8):
    member: Member


class ChangeRequest(AttemptMessage, tag=27):
    joins: list[Member]
    removals: list[Removal]
