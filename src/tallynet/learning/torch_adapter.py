"""A learner for any PyTorch module that returns class logits. It needs the `torch` extra."""

import contextlib
import hashlib
import inspect
from collections.abc import Callable, Iterable, Iterator

import msgspec
import numpy as np
import torch
from numpy.typing import ArrayLike

from tallynet.learning.arrays import convert_features
from tallynet.learning.bridge import Architecture
from tallynet.learning.evidence import DEFAULT_EVIDENCE_RADIUS
from tallynet.learning.feature_learner import FeatureLearner
from tallynet.learning.learner import Array, State
from tallynet.learning.task import Task

OptimizerFactory = Callable[[Iterator[torch.nn.Parameter]], torch.optim.Optimizer]
DEFAULT_ROW_WIDTH = 32
# They change a layer's function, but no shape. All attributes would vary with PyTorch's version.
_LAYER_SETTINGS = (
    *("num_heads", "batch_first", "norm_first", "nonlinearity", "negative_slope", "dim", "eps"),
    *("kernel_size", "stride", "padding", "padding_mode", "dilation", "groups", "num_groups"),
)


def describe_module(module: torch.nn.Module, row_width: int = DEFAULT_ROW_WIDTH) -> Architecture:
    """Return the architecture for a `Bridge`. Call it before `module` is trained.

    Each trainable parameter is flattened and cut into rows, the last one padded with zeros.
    """
    for name, value in module.state_dict().items():
        if isinstance(value, torch.Tensor):
            _check_dense_tensor(name, value)
    for name, value in (*module.named_parameters(), *module.named_buffers()):
        if torch.nn.parameter.is_lazy(value):
            raise ValueError(
                f"{name} of a lazy layer is uninitialized; call module on a batch of features first"
            )
    parameters = list(_find_trainable_parameters(module).values())
    shapes = ", ".join(str(list(parameter.shape)) for parameter in parameters)
    name = f"{type(module).__name__}({shapes})"
    architecture = Architecture.from_initial_rows(name, _read_rows(parameters, row_width))
    return msgspec.structs.replace(
        architecture,
        structure_digest=_hash_structure(module),
        function_names=_list_function_names(module),
        extra_state_digest=_hash_extra_state(module),
    )


def _check_dense_tensor(name: str, tensor: torch.Tensor) -> None:
    if not torch.nn.parameter.is_lazy(tensor) and (
        tensor.layout != torch.strided or tensor.is_quantized
    ):
        raise ValueError(
            f"{name} has layout {tensor.layout} and dtype {tensor.dtype}; expected a dense tensor "
            "that NumPy can store, so use to_dense() or dequantize()"
        )


def _list_function_names(module: torch.nn.Module) -> tuple[str, ...]:
    """A wrapper may replace `forward` or a private attribute on some peers only."""
    return tuple(
        value.__name__
        for layer in module.modules()
        for name, value in vars(layer).items()
        if inspect.isroutine(value) and name != "forward" and not name.startswith("_")
    )


def _hash_structure(module: torch.nn.Module) -> str:
    """Hash the types and settings of the layers, the frozen parameters and the buffers."""
    digest = hashlib.sha256(" ".join(type(layer).__name__ for layer in module.modules()).encode())
    for layer in module.modules():
        settings = {name: vars(layer).get(name) for name in _LAYER_SETTINGS}
        plain = {k: v for k, v in settings.items() if isinstance(v, int | float | str | tuple)}
        digest.update(repr(plain).encode())
    for value in (*module.parameters(), *module.buffers()):
        if not value.requires_grad:
            digest.update(_serialize_tensor(value))
    return digest.hexdigest()


def _hash_extra_state(module: torch.nn.Module) -> str:
    """Hash the tensors from `get_extra_state`. Return "" if there are none."""
    parts = [
        _serialize_tensor(value)
        for name, value in module.state_dict().items()
        if name.rpartition(".")[2] == "_extra_state" and isinstance(value, torch.Tensor)
    ]
    return hashlib.sha256(b"".join(parts)).hexdigest() if parts else ""


def _serialize_tensor(tensor: torch.Tensor) -> bytes:
    """A non-persistent buffer may be sparse or quantized."""
    if tensor.layout != torch.strided:
        entries = tensor.to_sparse().coalesce()
        parts = (torch.tensor(tensor.shape), entries.indices(), entries.values())
        return b"".join(map(_serialize_tensor, parts))
    array = _convert_tensor(tensor.dequantize() if tensor.is_quantized else tensor.detach())
    dtype = np.dtype("f4") if array.dtype.kind == "f" else array.dtype
    return str(array.shape).encode() + array.astype(dtype.newbyteorder("<")).tobytes()


class TorchLearner(FeatureLearner):
    """Trains `module` in place with cross-entropy: on the private rows, then after each round.

    Each of these fits has a new optimizer, so the module's `state_dict` is the whole state.
    For a bridge, `module` must have the same initial values on every peer, and `row_width` should
    be the dimension of its embeddings, if it has any. The bridge's rows are the parameters that are
    trainable at construction.
    """

    _is_incremental = True

    def __init__(
        self,
        module: torch.nn.Module,
        features: ArrayLike,
        targets: ArrayLike,
        *,
        task: Task | None = None,
        create_optimizer: OptimizerFactory = torch.optim.Adam,
        epoch_count: int = 20,
        batch_size: int = 32,
        evidence_radius: float | None = None,
        row_width: int = DEFAULT_ROW_WIDTH,
    ) -> None:
        for name, count in (("epoch_count", epoch_count), ("batch_size", batch_size)):
            if count < 1:
                raise ValueError(f"{name} is {count}; expected at least 1")
        if evidence_radius is None:
            if convert_features("features", features).dtype.kind in "iu":
                raise ValueError(
                    "features are integers, and a distance between token ids is meaningless; give "
                    "evidence_radius (math.inf votes on every probe), or use a Keyboard for text"
                )
            evidence_radius = DEFAULT_EVIDENCE_RADIUS
        for name, value in module.state_dict().items():
            if not isinstance(value, torch.Tensor):
                raise ValueError(
                    f"state_dict entry {name} has type {type(value).__name__}; expected a tensor, "
                    "also from get_extra_state, since a checkpoint stores only arrays"
                )
        self._architecture = self._describe_initial_module(module, row_width, task)
        self.module = module
        self._unwrapped_module = module  # a wrapper in `self.module` prefixes the parameter names
        self._create_optimizer = create_optimizer
        self._epoch_count = epoch_count
        self._batch_size = batch_size
        self._merged_names = list(_find_trainable_parameters(module))
        self._eval_layers = [layer for layer in module.modules() if not layer.training]
        initial_rows = self._read_merged_rows()
        super().__init__(features, targets, task=task, evidence_radius=evidence_radius)
        self._row_changes: Array = np.linalg.norm(self._read_merged_rows() - initial_rows, axis=1)

    def predict_classes(self, features: Array) -> Array:
        self.module.eval()
        features = self._convert_rows("features", features)
        batches = torch.split(self._convert_features(features), self._batch_size)
        with torch.no_grad():
            maxima = [self._compute_logits(batch).max(1) for batch in batches]
        # The argmax of NaN logits is class 0, which would also win every tie of the tally.
        if not all(maximum.values.isfinite().all() for maximum in maxima):
            raise ValueError("the module returned NaN or infinite logits")
        return np.asarray(torch.cat([maximum.indices for maximum in maxima]).cpu().numpy())

    def get_state(self) -> State:
        return {name: _convert_tensor(value) for name, value in self.module.state_dict().items()}

    def set_state(self, state: State) -> None:
        self.module.load_state_dict({name: torch.tensor(value) for name, value in state.items()})

    def describe_architecture(self) -> Architecture:
        return self._architecture

    def measure_row_changes(self) -> Array:
        """Return the distance that the fit of the private rows moved each row of parameters."""
        return self._row_changes

    def get_rows(self, indices: Array) -> Array:
        return np.asarray(self._read_merged_rows()[indices])

    def set_rows(self, indices: Array, rows: Array) -> None:
        row_width = self._architecture.row_width
        all_rows = self._read_merged_rows()
        all_rows[indices] = rows
        values = torch.from_numpy(all_rows).flatten()
        with torch.no_grad():
            for parameter in self._list_merged_parameters():
                size = parameter.numel()
                parameter.copy_(values[:size].view(parameter.shape))
                values = values[size + -size % row_width :]

    def _describe_initial_module(
        self, module: torch.nn.Module, row_width: int, task: Task | None
    ) -> Architecture:
        """`change_task` may call `__init__` again, with the module that it has trained."""
        current = describe_module(module, row_width)
        if module is not getattr(self, "_unwrapped_module", None):
            return current
        initial: Architecture = self._architecture
        is_reset = task and task.bridge and task.bridge.architecture == current
        is_reshaped = (initial.name, initial.row_width) != (current.name, current.row_width)
        return current if is_reset or is_reshaped else initial

    def _list_merged_parameters(self) -> list[torch.nn.Parameter]:
        is_wrapped = self._unwrapped_module in self.module.modules()
        module = self._unwrapped_module if is_wrapped else self.module
        parameters = dict(module.named_parameters())
        if missing_names := [name for name in self._merged_names if name not in parameters]:
            raise ValueError(
                f"the module no longer has the parameter {missing_names[0]}, which the bridge "
                "merges; pruning and parametrization rename it, so apply them before "
                "describe_module and the TorchLearner"
            )
        return [parameters[name] for name in self._merged_names]

    def _read_merged_rows(self) -> Array:
        return _read_rows(self._list_merged_parameters(), self._architecture.row_width)

    def _check_private_data(self, task: Task) -> None:
        """A fit concatenates private rows and probes, which must not change their logits."""
        super()._check_private_data(task)
        parts = [part for part in (self._features, task.probe_pool) if len(part)]
        common_dtype = np.result_type(*parts)
        try:
            for part in parts:
                if part.dtype.kind != "f" and part.dtype != common_dtype:
                    self._check_conversion(part, common_dtype)
        except ValueError as error:
            raise ValueError(
                f"the task's probes have dtype {task.probe_pool.dtype}, and features "
                f"{self._features.dtype}; {error}"
            ) from error

    def _check_conversion(self, rows: Array, dtype: np.dtype[np.generic]) -> None:
        original, promoted = map(self._convert_features, (rows, rows.astype(dtype)))
        if original.dtype == promoted.dtype:
            return
        # The last batch overlaps the previous one, since a module may refuse a single row.
        last_start = max(len(rows) - self._batch_size, 0)
        for start in (*range(0, last_start, self._batch_size), last_start):
            logits, errors = [], []
            for inputs in (original, promoted):
                batch = inputs[start : start + self._batch_size].clone()  # a module may change it
                try:
                    logits.append(self._evaluate_batch(batch))
                except ValueError as error:
                    errors.append(error)
            if not logits:
                continue  # the failure does not depend on the dtype, and a vote may abstain there
            if errors:
                raise errors[0]
            expected, actual = (values.float() for values in logits)
            if not torch.allclose(actual, expected, rtol=0.01, atol=0.001, equal_nan=True):
                raise ValueError(
                    f"the module returns other logits for equal values of dtype {rows.dtype} and "
                    f"{dtype}. If features and probes have the same scale, call float() on the "
                    "input of forward; otherwise give features the probes' dtype and scale"
                )

    def _convert_features(self, features: Array) -> torch.Tensor:
        """Give floats the module's dtype. Integers keep theirs, unless the module refuses it."""
        parameter = next(filter(_has_compute_dtype, self.module.parameters()))
        native_features = np.ascontiguousarray(features, features.dtype.newbyteorder("="))

        def create_tensor(rows: Array, dtype: torch.dtype | None) -> torch.Tensor:
            return torch.tensor(rows, dtype=dtype, device=parameter.device)

        if features.dtype.kind == "f":
            return create_tensor(native_features, parameter.dtype)
        for start in range(0, max(1, len(features)), self._batch_size):  # one can have an outlier
            batch = native_features[start : start + self._batch_size]
            for dtype in (None, torch.int64, parameter.dtype):
                with contextlib.suppress(AssertionError, TypeError, ValueError):
                    self._evaluate_batch(create_tensor(batch, dtype))
                    return create_tensor(native_features, dtype)
        return create_tensor(native_features, None)  # the caller reports the module's error

    def _evaluate_batch(self, inputs: torch.Tensor) -> torch.Tensor:
        """Return logits without a change of buffers or of the CPU's random number generator."""
        self.module.eval()
        with torch.no_grad(), torch.random.fork_rng(devices=[]):
            return self._compute_logits(inputs)

    def _set_training_mode(self) -> None:
        """A frozen layer that was in evaluation mode at construction keeps its buffers."""
        self.module.train()
        for layer in self._eval_layers:
            flags = {parameter.requires_grad for parameter in layer.parameters()}
            # After `module.eval()`, the mode of a layer without parameters does not mark it frozen.
            if flags == {False} or not (flags or self._unwrapped_module in self._eval_layers):
                for sublayer in layer.modules():
                    if sublayer in self._eval_layers and list(sublayer.buffers(recurse=False)):
                        sublayer.training = False

    def _compute_logits(self, inputs: torch.Tensor) -> torch.Tensor:
        try:
            logits: torch.Tensor = self.module(inputs)
        except (RuntimeError, IndexError) as error:
            raise ValueError(
                f"the module failed on features with dtype {inputs.dtype} and row shape "
                f"{tuple(inputs.shape[1:])}: {error}"
            ) from error
        return logits

    def fit_model(self, features: Array, targets: Array) -> None:
        inputs = self._convert_features(features)
        classes = torch.tensor(targets, dtype=torch.int64, device=inputs.device)
        highest_class = int(targets.max())
        optimizer = self._create_optimizer(self.module.parameters())
        self._set_training_mode()
        # Batches of nearly equal size: batch normalization rejects a remainder of one row.
        batch_count = -(-len(inputs) // self._batch_size)
        for _ in range(self._epoch_count):
            for rows in torch.randperm(len(inputs)).tensor_split(batch_count):
                optimizer.zero_grad()
                logits = self._compute_logits(inputs[rows])
                if logits.ndim != 2 or logits.shape[1] <= highest_class:
                    raise ValueError(
                        f"the module returned shape {tuple(logits.shape)}; expected one row per "
                        f"input, with a logit for class {highest_class}"
                    )
                torch.autograd.backward(torch.nn.functional.cross_entropy(logits, classes[rows]))
                optimizer.step()
        for name, parameter in self.module.named_parameters():
            if parameter.requires_grad and not parameter.isfinite().all():
                raise ValueError(
                    f"training diverged: parameter {name} contains NaN or infinity; "
                    "lower the learning rate or scale the features"
                )


def _has_compute_dtype(parameter: torch.Tensor) -> bool:
    """Integers and 8-bit floats only store quantized weights."""
    is_float = parameter.is_floating_point() or parameter.is_complex()
    return bool(is_float and parameter.element_size() > 1)


def _find_trainable_parameters(module: torch.nn.Module) -> dict[str, torch.nn.Parameter]:
    return {name: value for name, value in module.named_parameters() if value.requires_grad}


def _read_rows(parameters: Iterable[torch.nn.Parameter], row_width: int) -> Array:
    parts = [
        torch.nn.functional.pad(parameter.detach().flatten(), (0, -parameter.numel() % row_width))
        for parameter in parameters
    ]
    rows = _convert_tensor(torch.cat(parts)).reshape(-1, row_width)
    return rows.astype(np.promote_types(rows.dtype, np.float32), copy=False)


def _convert_tensor(tensor: torch.Tensor) -> Array:
    """Return a copy. NumPy has no bfloat16, but float32 holds each of its values."""
    dtype = torch.float32 if tensor.dtype == torch.bfloat16 else tensor.dtype
    return np.asarray(tensor.to("cpu", dtype, copy=True).numpy())
