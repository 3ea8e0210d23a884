"""Step 4: a graph of tasks turns the cells' closed sets into labels."""
