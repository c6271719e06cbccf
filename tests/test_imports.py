"""No module imports itself by way of others, not even under TYPE_CHECKING."""

from graphlib import TopologicalSorter

import grimp


def test_imports_form_no_circle():
    graph = grimp.build_graph("hearthnet", cache_dir=None)
    imports = {module: graph.find_modules_directly_imported_by(module) for module in graph.modules}
    order = list(TopologicalSorter(imports).static_order())  # It raises CycleError, which names the circle.
    assert order.index("hearthnet.net.wire") < order.index("hearthnet.gateway.core")
