"""The root command. It imports a subcommand's module only when that subcommand is used."""

import contextlib
import pkgutil
from typing import cast

import click

from tallynet.errors import OperatorError
from tallynet.runtime.process import optimize_imports
from tallynet.runtime.signals import interrupt_until_exit

SUBCOMMANDS = {
    "audit": "tallynet.cli.audit:verify_round",
    "cluster": "tallynet.cli.cluster:cluster",
    "dashboard": "tallynet.cli.dashboard:run_dashboard",
    "demo": "tallynet.cli.demo:run_demo_command",
    "gateway": "tallynet.cli.gateway:gateway",
    "keys": "tallynet.cli.keys:keys",
    "learn": "tallynet.cli.learn:learn",
    "membership": "tallynet.cli.membership:membership",
    "peer": "tallynet.cli.peer:peer",
    "round": "tallynet.cli.round:round_group",
    "settings": "tallynet.cli.settings:settings",
    "simulate": "tallynet.cli.simulate:run_simulations",
    "simulate-fleet": "tallynet.cli.simulate_fleet:simulate_fleet_command",
    "task": "tallynet.cli.task:task",
    "visit": "tallynet.cli.visit:visit_gateways",
}
TRAINING_SUBCOMMANDS = ("demo", "learn")  # their linear algebra can use every core


class LazyGroup(click.Group):
    """Keeps learning, plotting and simulation code out of the memory of a peer process."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(SUBCOMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in SUBCOMMANDS:
            return None
        with contextlib.nullcontext() if cmd_name in TRAINING_SUBCOMMANDS else optimize_imports():
            return cast(click.Command, pkgutil.resolve_name(SUBCOMMANDS[cmd_name]))

    def invoke(self, ctx: click.Context) -> object:
        """Print an expected failure as one message, without a traceback, and exit with 1."""
        try:
            with interrupt_until_exit():
                return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click exits silently if the reader of the standard output has exited
        except (OperatorError, OSError) as error:
            raise click.ClickException(str(error)) from error
        except MemoryError as error:
            raise click.ClickException(f"out of memory. {error}") from error


@click.group(cls=LazyGroup, context_settings={"show_default": True, "max_content_width": 100})
@click.version_option(package_name="tallynet")
def main() -> None:
    """Serverless, exact plurality voting on labels, for federated distillation."""
