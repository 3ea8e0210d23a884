def get_settings(task):
    """Return the settings that `task` determines, as options of `create_running_cluster`."""
    names = (
        "probe_count",
        "class_count",
        "averaged_probe_count",
        "has_accuracy_probes",
        "task_digest",
        "minimum_label_votes",
    )
    return {name: getattr(task.create_settings(), name) for name in names}
